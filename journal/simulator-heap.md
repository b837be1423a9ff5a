# The simulator ran out of heap

A full test run lost its 9,600 cluster seeds to an `OutOfMemoryError`, with 32 threads in 8 GiB on a crowded machine. The error named no seed, and it hid the verdicts of all the others.

The first guess was a leak. Eight threads ran seeds from 5,000 on for two minutes, and their live heap went from 54 MB to between 100 and 150 MB.
But each of four counts found just eight worlds, and in a heap dump the large holders of log records were all running seeds. So no leak was seen. A slow one is not ruled out, nor is one seed that grows without bound.

Seeds with large listings are slow, so they come to run together, and they have filled the heap before. That is the likeliest cause, but it was not reproduced.

- A thread now gets 500 MiB instead of 250, and the tests get 16 GiB. The seeds and the checks are the same.
- Running out of heap now fails the seed that met it, by name, and the other seeds still report. With several threads that seed may be a bystander, so run it alone first.
