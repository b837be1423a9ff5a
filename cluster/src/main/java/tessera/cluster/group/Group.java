package tessera.cluster.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.store.id.LogId;

/**
 * A primary and its standbys. Every committed record is on a whole <em>commit set</em>: the primary
 * and any two of three standbys, or any one of fewer.
 *
 * @param seal only of a primary that is listed alone, to serve reads
 */
public record Group(
    Member primary,
    List<Member> standbys,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Seal seal) {
  /**
   * What a lone primary has taken over.
   *
   * @param last the last record that it commits until it has listed a standby
   * @param former the other members of the group before
   */
  public record Seal(LogId last, List<Member> former) {}

  public Group {
    if (standbys.isEmpty() != (seal != null)) {
      throw new IllegalArgumentException("a group needs either a standby or a seal");
    }
    standbys = List.copyOf(standbys);
  }

  public Group(Member primary, List<Member> standbys) {
    this(primary, standbys, null);
  }

  /** How many of so many standbys a commit needs. Records and logs depend on this rule. */
  public static int standbysNeededOf(int standbys) {
    return standbys < 3 ? 1 : 2;
  }

  public List<Member> members() {
    return withFirst(primary, standbys);
  }

  /** There is none in a sealed group. */
  public List<List<Member>> commitSets() {
    return subsets(standbys, standbysNeededOf(standbys.size()))
        .map(some -> withFirst(primary, some))
        .toList();
  }

  /** The greatest value that all the standbys of some commit set have reached. */
  public <T extends Comparable<T>> Optional<T> reached(Function<Member, Optional<T>> progress) {
    List<T> values = new ArrayList<>(standbys.size());
    for (Member standby : standbys) {
      progress.apply(standby).ifPresent(values::add);
    }
    values.sort(null);
    int spare = values.size() - standbysNeededOf(standbys.size());
    return spare < 0 ? Optional.empty() : Optional.of(values.get(spare));
  }

  /** Every choice of so many of the nodes. */
  public static Stream<List<Member>> subsets(List<Member> nodes, int size) {
    if (size == 0) {
      return Stream.of(List.of());
    }
    return IntStream.range(0, nodes.size())
        .boxed()
        .flatMap(
            first ->
                subsets(nodes.subList(first + 1, nodes.size()), size - 1)
                    .map(rest -> withFirst(nodes.get(first), rest)));
  }

  private static List<Member> withFirst(Member first, List<Member> rest) {
    List<Member> all = new ArrayList<>(1 + rest.size());
    all.add(first);
    all.addAll(rest);
    return Collections.unmodifiableList(all);
  }
}
