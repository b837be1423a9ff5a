package tessera.cluster.group;

import java.util.List;
import java.util.stream.Stream;

/**
 * A primary and its standbys. Every committed record is on the primary and on one of the standbys.
 */
public record Group(Member primary, List<Member> standbys) {
  public Group {
    if (standbys.isEmpty()) {
      throw new IllegalArgumentException("a group needs a standby");
    }
    standbys = List.copyOf(standbys);
  }

  public List<Member> members() {
    return Stream.concat(Stream.of(primary), standbys.stream()).toList();
  }
}
