package tessera.store.write;

import java.util.function.Consumer;

/** One try of a batch, and who waits for it. */
public record WriteRequest(Batch batch, Consumer<WriteOutcome> done) {}
