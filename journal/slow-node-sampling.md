# Finding a node that stalls periodically

`status` took the shortest of five consecutive round trips. The first reply of a node that is stopped for 80 of every
100 ms arrives just as it resumes, so the other four were fast. Any sequence of requests that waits for replies has this
bias. `status` now sends 12 requests 18 ms apart without waiting, and takes the fourth longest. That adds 200 ms per 256
nodes. A node that stalls for less than about 40% of the time is still missed.
