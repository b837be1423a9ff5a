package tessera.kafka;

import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import tessera.client.Operation;
import tools.jackson.databind.JsonNode;

/** What a record asks for. */
record Change(
    SinkRecord record,
    @Nullable JsonNode listing,
    Operation unversioned,
    long version,
    boolean winsTies) {
  record Revision(String id, long version) {}

  String id() {
    return unversioned.id();
  }

  boolean isDelete() {
    return record.value() == null;
  }

  Operation operation() {
    return winsTies ? unversioned.versionOrEqual(version) : unversioned.version(version);
  }

  Revision revision() {
    return new Revision(id(), version);
  }

  Change winningTiesAt(long other) {
    return new Change(record, listing, unversioned, other, true);
  }
}
