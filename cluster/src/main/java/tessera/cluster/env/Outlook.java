package tessera.cluster.env;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tessera.store.part.Blob;
import tessera.store.part.Blobs.Arrival;

/**
 * The files that a child or a follower can begin to fetch, though neither a record nor an offer has
 * named them to it. It is only a hint, which 0.6.0 neither gives nor heeds.
 *
 * @param logged some that the records need which it has yet to take, in their order
 * @param arriving those that the sender is still fetching itself
 */
public record Outlook(List<Blob> logged, List<Arrival> arriving) {
  public static final Outlook NONE = new Outlook(List.of(), List.of());

  public List<Blob> files() {
    return Stream.concat(logged.stream(), arriving.stream().map(Arrival::blob)).toList();
  }

  public Outlook only(Predicate<Blob> chosen) {
    return new Outlook(
        logged.stream().filter(chosen).toList(),
        arriving.stream().filter(arrival -> chosen.test(arrival.blob())).toList());
  }

  public Outlook renamed(UnaryOperator<Blob> name) {
    return new Outlook(
        logged.stream().map(name).toList(),
        arriving.stream()
            .map(arrival -> new Arrival(name.apply(arrival.blob()), arrival.readableBytes()))
            .toList());
  }
}
