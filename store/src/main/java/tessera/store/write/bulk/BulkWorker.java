package tessera.store.write.bulk;

/** Does the work of the batches with filters, in their turns and between them. */
public interface BulkWorker {
  /** Whether a turn now could bring the task on. */
  boolean wantsTurn(BulkTask task);

  /** Gives a task its turn, on the staged state. Its owner hears how that ends. */
  void flush(BulkTask task);

  /** Starts what is due, but for turns. Call it between them, while the tail is sound. */
  void advance();

  /** Stops the task's jobs, and gives up all that was prepared for it. */
  void end(BulkTask task);
}
