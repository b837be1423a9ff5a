package tessera.bench.workload;

/**
 * What all the listings of a product have in common.
 *
 * @param secondCategory -1 for none
 * @param brand empty for none
 * @param priced false if it is listed without a price
 */
record Product(
    long number,
    int category,
    int secondCategory,
    long seller,
    String brand,
    String condition,
    boolean priced,
    long usualCents,
    double usualPopularity,
    boolean watched) {}
