# sink-reads-own-checkpoints

**Open, with no attempt yet.** Found by a model that tested the fixes of the Kafka sink, in two runs of two. [The ordering of moved keys](kafka-moved-keys.md), or the same commit, caused it.

**How it shows.** A `topics.regex` that matches the sink's topic of checkpoints fails it.

**Cause, by reading.** The sink does not leave out its own topic.

See [why these fixes stay, and what to try](first-fixes-of-0.5.0.md#the-sink).
