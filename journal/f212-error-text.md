# F212: the text of two errors contradicted their code

**Found by** a model acting as an independent tester.

**Symptom.** A partly applied `UNLINK a b` got `UNKNOWNOUTCOME` with the text "the write was not applied". A read behind a failed `SET`
got `UNAVAILABLE` with the text "unknown outcome". The codes were right.

**Cause.** The code describes the command, and the text the first operation that failed.

**Fix.** In those two cases, the text ends by saying what it concerns.

**Cost.** None.

**Test.** `TestF212ErrorTextSaysWhatItConcerns`.
