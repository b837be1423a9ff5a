package tessera.bench.workload;

import java.util.List;

/** A mix of searches of a {@link Market}. Each is a pure function of the seed and its number. */
public interface Searches {
  List<String> classes();

  /** The n-th search of the mix. */
  Market.Search search(long n);

  /** A search of one of the {@link #classes}, drawn as the mix's are. */
  Market.Search search(long n, String kind);

  /** One of a class, by a shopper who is after a watched listing. */
  Market.Search searchFor(long product, long n, String kind);
}
