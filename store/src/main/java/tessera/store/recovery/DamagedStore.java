package tessera.store.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import tessera.store.file.DataDirectory;
import tessera.store.file.Extent;
import tessera.store.id.LogId;
import tessera.store.log.LogGap;
import tessera.store.log.LogReach;
import tessera.store.log.ValidLogEnd;
import tessera.store.part.Blob;
import tessera.store.part.PartId;
import tessera.store.part.RepairUnit;
import tessera.store.repair.ExpectedData;

/** What a disk holds, while damage keeps it from being recovered. */
public final class DamagedStore implements ExpectedData {
  private final DataDirectory directory;
  private final List<RepairUnit> pieces;
  private final List<RepairUnit> inlineParts;
  private final ValidLogEnd validEnd;
  private final LogReach reach;
  private final Optional<LogGap> gap;
  private final LongPredicate mayGoBeyond;
  private final Map<Blob, RepairUnit> unmet = new HashMap<>();

  DamagedStore(
      DataDirectory directory,
      List<RepairUnit> pieces,
      List<RepairUnit> inlineParts,
      ValidLogEnd validEnd,
      LogReach reach,
      Optional<LogGap> gap,
      LongPredicate mayGoBeyond) {
    this.mayGoBeyond = mayGoBeyond;
    this.gap = gap;
    this.directory = directory;
    this.pieces = pieces;
    this.inlineParts = inlineParts;
    this.validEnd = validEnd;
    this.reach = reach;
  }

  @Override
  public List<RepairUnit> pieces() {
    return pieces;
  }

  /** Recovery stops at the first damage, and a peer may lack a file that comes after it. */
  @Override
  public Optional<RepairUnit> offered(Blob blob) {
    return ExpectedData.super
        .offered(blob)
        .or(() -> inlineParts.stream().filter(part -> part.blob().equals(blob)).findAny())
        .or(() -> Optional.of(blob).filter(this::hasFile).map(this::open));
  }

  @Override
  public List<RepairUnit> records(List<String> names) {
    Set<String> wanted = Set.copyOf(names);
    return pieces.stream().filter(piece -> wanted.contains(piece.blob().name())).toList();
  }

  @Override
  public Optional<LogGap> gap() {
    return gap;
  }

  public ValidLogEnd validEnd() {
    return validEnd;
  }

  public LogReach reach() {
    return reach;
  }

  /** Whether it has just the two records that begin every log, and only these are damaged. */
  public boolean holdsNoWrite(List<Blob> damaged) {
    List<Blob> held = pieces.stream().map(RepairUnit::blob).toList();
    return held.containsAll(damaged)
        && held.stream().map(Blob::name).allMatch(ValidLogEnd.FIRST_RECORDS::contains)
        && !mayGoBeyond.test(ValidLogEnd.FIRST_RECORDS.size());
  }

  /** The same, for a log of which no prefix can be replayed. */
  public DamagedStore withoutLog() {
    return new DamagedStore(
        directory,
        pieces,
        inlineParts,
        new ValidLogEnd(LogId.START, LogId.START),
        reach,
        gap,
        mayGoBeyond);
  }

  private boolean hasFile(Blob blob) {
    return PartId.parse(blob.name()).isPresent() && directory.names().contains(blob.name());
  }

  private RepairUnit open(Blob file) {
    return unmet.computeIfAbsent(
        file,
        blob ->
            new RepairUnit(
                blob,
                new Extent(
                    directory.open(blob.name()), 0, blob.lengthBytes(), (int) blob.checksum())));
  }
}
