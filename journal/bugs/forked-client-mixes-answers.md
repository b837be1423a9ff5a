# After a fork, a Python client gave other processes' answers

**Found by** two models, a tester of the clients and a reviewer.

**How it showed.** A program connected and then forked four workers. 152 of 600 gets gave another listing, 111 confirmed orders were absent, and 111 refused ones were stored.

**Cause.** The children shared the parent's open sockets, and each read whichever answer came next.

**Fix.** `PerProcess` holds the pools and every lock, by process id. Work under way, such as a health check, is noted by the time at which it ends, so a child does not wait for a thread that it lacks. An export raises in any process but its own.

**Not taken.** `os.register_at_fork` misses servers that fork in C. Dropping the parent's pools in the child runs urllib3's finalizer, which takes a lock that a vanished thread may hold.

**Test.** `AllClientsIT.aPythonClientIsSafeAcrossAFork`. It was not run on the old package; the testers' two scripts showed the bug there, and hold now.

**Cost.** One `getpid` for each request. A child keeps its parent's sockets open, so a node may not see that parent leave. The deadline of each write covers that.
