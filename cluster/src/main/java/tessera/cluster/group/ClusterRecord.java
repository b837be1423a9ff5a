package tessera.cluster.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Lineage;

/**
 * The coordinator's compare-and-set record for one group. Only the roster changes, until a new
 * cluster's record takes its place.
 *
 * @param origin only of a cluster that was restored or founded from another
 * @param place its {@link #group}, which is left out in a cluster of one partition
 * @param source only of a cluster that was made as a follower
 */
public record ClusterRecord(
    long clusterId,
    Config config,
    Roster roster,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ClusterOrigin origin,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GroupId place,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Source source) {

  public ClusterRecord {
    place = GroupId.SOLE.equals(place) ? null : place;
  }

  public ClusterRecord(
      long clusterId,
      Config config,
      Roster roster,
      @Nullable ClusterOrigin origin,
      @Nullable GroupId place) {
    this(clusterId, config, roster, origin, place, null);
  }

  public ClusterRecord(
      long clusterId, Config config, Roster roster, @Nullable ClusterOrigin origin) {
    this(clusterId, config, roster, origin, null);
  }

  public ClusterRecord(long clusterId, Config config, Roster roster) {
    this(clusterId, config, roster, null);
  }

  public static long newId(RandomGenerator random) {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** The ancestors that a leader logs as it opens its epoch, unless the log has them. */
  public List<Long> ancestorsAtOpening() {
    return origin != null && origin.founding() != null ? List.of() : ancestors();
  }

  /** Whether a log whose last round is of this epoch has yet to see its groups aligned. */
  public boolean awaitsAlignment(Epoch lastRoundEpoch) {
    ClusterOrigin.Founding founding = origin == null ? null : origin.founding();
    return founding != null && founding.epoch().isAfter(lastRoundEpoch);
  }

  /** What a log begins as that is new, or has lost the release of a fence. */
  public @Nullable Lineage asFollower() {
    return source == null ? null : source.firstLineage();
  }

  public List<Long> ancestors() {
    return origin == null ? List.of() : origin.ancestors();
  }

  /** Before 0.3.0, {@code init} wrote a new cluster's record in place of a lost one too. */
  public boolean mayStandInForALostOne() {
    return roster.equals(Roster.INITIAL) && config.formats().log() <= Formats.SECOND_LOG;
  }

  /**
   * Whether a node older than 0.4.0 has put its roster in place of a lost one, which it does
   * without sound evidence. Either the record is one that no such release begins a cluster with, or
   * the roster has had more changes than the record.
   *
   * @param version how often the coordinators have seen the record change
   * @param ofLog the formats of the reader's log, unless that is empty
   */
  public boolean wasRewrittenByAnOldNode(int version, Optional<Formats> ofLog) {
    boolean listedByAnOldNode =
        roster.leased() == null && roster.members().stream().anyMatch(Member::hasAddress);
    if (origin != null || place != null || !listedByAnOldNode) {
      return false;
    }
    // A restore's first roster is forced, and has the revision 1.
    long firstRevision = roster.forcedIn().equals(Epoch.NONE) ? 0 : 1;
    return roster.revision() > firstRevision + version
        || config.formats().log() > Formats.FOURTH_LOG
        || (config.formats().log() == Formats.FOURTH_LOG
            && ofLog.filter(formats -> formats.log() <= Formats.SECOND_LOG).isPresent());
  }

  /** The same, as lost. One that an old release made no longer passes for that release's. */
  public ClusterRecord lost() {
    Config marked =
        config.formats().log() <= Formats.THIRD_LOG
            ? config.withFormats(Formats.Range.THIS_RELEASE.newest())
            : config;
    return new ClusterRecord(clusterId, marked, Roster.LOST, origin, place, source);
  }

  public ClusterRecord with(Roster next) {
    return new ClusterRecord(clusterId, config, next, origin, place, source);
  }

  public ClusterRecord following(@Nullable Source other) {
    return new ClusterRecord(clusterId, config, roster, origin, place, other);
  }

  public GroupId group() {
    return place == null ? GroupId.SOLE : place;
  }

  public List<ClusterRecord> forAllGroups() {
    return group().allGroups().stream().map(this::forGroup).toList();
  }

  /** The same record, as the first of another group. */
  public ClusterRecord forGroup(GroupId other) {
    return new ClusterRecord(clusterId, config, roster, origin, other, source);
  }
}
