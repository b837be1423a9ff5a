/**
 * How does a Kafka topic become the index?
 *
 * <p>An offset is committed with a checkpoint, whose token names the writes of all records before
 * it. A task goes on from there only while the cluster honours that token and the topic is the
 * same, and while Kafka has all records up to the offsets that the cluster keeps. Every operation
 * has a version and an origin, which the index keeps and orders by. A task compares no two records,
 * so one that is delivered again, or by a task that has lost its partition, undoes nothing. One
 * thread uses each task.
 */
@NullMarked
package tessera.kafka;

import org.jspecify.annotations.NullMarked;
