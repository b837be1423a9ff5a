package tessera.server.vector;

import tessera.index.memory.HeapBudget;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.Codebook;

/** The codebook that a field would get, given how many vectors it has. */
record TrainingPlan(Schema schema, Field field, long vectors) {
  /** Comparing so many exactly takes about a millisecond. */
  private static final int FIRST_DUE = 20_000;

  /** Every checkpoint has the configuration, and so all of a schema's codebooks. */
  private static final int MOST_BYTES = 3 << 20;

  private static final int MOST_CELLS = 1 << 15;
  private static final int CELLS_PER_ROOT = 4;
  private static final int SAMPLES_PER_CELL = 32;
  private static final int HEAP_SHARE = 32;

  int cells() {
    int most = Math.min(MOST_CELLS, MOST_BYTES / schema.vectorFields().size() / field.dimensions());
    return Math.clamp(
        Math.min(wantedCells(), most), 2, Math.max(2, mostSamples() / CELLS_PER_ROOT));
  }

  int samples() {
    return Math.min(SAMPLES_PER_CELL * cells(), mostSamples());
  }

  /** The cells double each time that the vectors have grown fourfold, while there is room. */
  boolean isDue() {
    Codebook present = schema.codebook(field);
    return present == null
        ? vectors >= FIRST_DUE
        : wantedCells() >= 2L * present.cellCount() && cells() > 1.4 * present.cellCount();
  }

  /** Whether it is due even for a sixteenth of them, so that it cannot wait for a load to end. */
  boolean isOverdue() {
    return new TrainingPlan(schema, field, vectors / 16).isDue();
  }

  private long wantedCells() {
    return CELLS_PER_ROOT * Math.round(Math.sqrt((double) vectors));
  }

  private int mostSamples() {
    long bytes = HeapBudget.OF_THIS_JVM.heapBytes() / HEAP_SHARE;
    return Math.clamp(bytes / (field.dimensions() + 32), 1, Integer.MAX_VALUE);
  }
}
