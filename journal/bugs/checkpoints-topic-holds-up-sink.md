# A lost broker of the checkpoints' topic held up every partition

**Found by** a model that tested the connectors, with three brokers.

**How it showed.** The listings' topic had one or two replicas, and a broker with a replica of the sink's own topic was killed. Records of partitions on healthy brokers took 30 s each, and after a task's restart none came.

**Cause.** The sink made its topic with only as many replicas as the listings' has, though every partition needs it.

**Fix.** It gets three, or as many as there are brokers, unless the listings' topic has more. The brokers' default cannot be read without another right. To go on without the copies would bring back [what they guard against](tail-lost-with-its-commit.md).

**What remains.** A topic that an earlier sink made keeps its replicas, until an operator reassigns it.

**Test.** The tester's script. The project has no test with several brokers.

**Cost.** Up to two more copies of a small topic.
