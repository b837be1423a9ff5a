package tessera.kafka;

import org.apache.kafka.connect.sink.SinkRecord;
import tessera.client.Operation;

/** What a record asks for. */
record Change(SinkRecord record, Operation unversioned, long version, boolean winsTies) {
  String id() {
    return unversioned.id();
  }

  boolean isDelete() {
    return record.value() == null;
  }

  Operation operation() {
    return winsTies ? unversioned.versionOrEqual(version) : unversioned.version(version);
  }

  /** The one of the two that decides what the listing is. */
  Change followedBy(Change later) {
    if (version == later.version) {
      return later.winningTiesAt(version);
    }
    return version > later.version ? this : later;
  }

  Change winningTiesAt(long other) {
    return new Change(record, unversioned, other, true);
  }
}
