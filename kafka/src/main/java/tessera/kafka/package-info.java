/**
 * How does a Kafka topic become the index?
 *
 * <p>A task returns from {@code put} only when the cluster has acknowledged every record, so
 * Connect commits no offset early. Every operation has a version, so a record that is delivered
 * again, or by a task that has lost its partition, undoes nothing. One thread uses each task.
 */
@NullMarked
package tessera.kafka;

import org.jspecify.annotations.NullMarked;
