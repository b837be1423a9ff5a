package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.lang.reflect.RecordComponent;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.cli.backup.BackupDescription;
import tessera.cluster.api.Role;
import tessera.cluster.group.Coordinator;
import tessera.cluster.secrets.Access;
import tessera.index.Refusal;
import tessera.index.schema.FieldType;
import tessera.index.search.request.Signal;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;
import tessera.store.part.PartId;
import tessera.store.read.StorageReport;

/**
 * The Java names from which names in files, requests, answers and properties are made. They may be
 * added to, but not changed. {@code ReleasedFramesTest} covers those in frames.
 */
class PublishedNamesTest {
  static Stream<Arguments> published() {
    return Stream.of(
        arguments(
            Tuning.class,
            "flushInterval logFileBytes inlineMergeBytes mergeWidth checkpointBytes"
                + " snapshotHeapBytes bulkStepListings lateChangesBytes"),
        arguments(
            BackupDescription.class, "format taken snapshot token listings epoch position files"),
        arguments(BackupDescription.File.class, "name bytes crc32c"),
        arguments(PartId.Kind.class, "SEGMENT KEYS VERSIONS CHANGES IMAGE"),
        arguments(Access.class, "PUBLIC SEARCH EXPORT WRITE ADMIN"),
        arguments(
            FieldType.class,
            "ID TEXT KEYWORD DECIMAL INTEGER TIME NUMBER BOOLEAN ATTRIBUTES POINT"),
        arguments(Signal.class, "WORDS HEADLINE WHOLE_WORD EXACT_FORM ADJACENT TITLE_SHARE RANK"),
        arguments(
            Refusal.Code.class,
            "INVALID_REQUEST NOT_FOUND SNAPSHOT_EXPIRED WRITE_LOST PRECONDITION_FAILED"
                + " TOO_LARGE KEY_REUSED OVERLOADED TOO_STALE LAGGING UNAVAILABLE"
                + " OUTCOME_UNKNOWN"),
        arguments(Role.class, "PRIMARY STANDBY REPLICA"),
        arguments(Coordinator.Server.class, "address up"),
        arguments(Formats.class, "wire log segment analysis"),
        arguments(Formats.Range.class, "oldest newest"),
        arguments(StorageReport.Segment.class, "name listings deleted bytes loaded merging"));
  }

  @ParameterizedTest
  @MethodSource("published")
  void noneIsRenamed(Class<?> type, String names) {
    Stream<String> actual =
        type.isEnum()
            ? Stream.of(type.getEnumConstants()).map(constant -> ((Enum<?>) constant).name())
            : Stream.of(type.getRecordComponents()).map(RecordComponent::getName);

    assertThat(actual).contains(names.split(" ", -1));
  }
}
