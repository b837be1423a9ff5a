# What the compiler sees of off-heap memory

## The problem

In a third of the JVMs, the loop that loads facets' rows took 60 µs a search in place of 18. It had been compiled before it had ever run, so the compiler knew no class for its memory and kept calls in it.
`NativeMemory` now tells it the class. Mapped bytes are read through a view of the same class as loaded ones.
