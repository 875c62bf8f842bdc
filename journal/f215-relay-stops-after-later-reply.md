# F215: a request waited for a silent relay until its deadline

**Found by** a model acting as an independent tester, in a history run with two members cut off.

**Symptom.** Two writes that were in flight when a relay was cut and another paused timed out after 2 s. The error named only the two
members that were cut off.

**Cause.** A request bypasses a relay or member that has been silent since a request, and any reply ends that silence. If a query
overtook a store just before the relay stopped, and the event loop sent nothing further, no silence began. Barriers did not start one,
and took only the relay. A scripted network gives the same error in this way. The logs of the run cannot prove that it was the cause there.

**Fix.** A barrier through a relay starts its silence, as a request does.

**Cost.** Such a request still takes about 500 ms.

**Test.** `TestF215RequestBypassesRelayThatStopsAfterALaterReply`.
