package tessera.store.keys;

import java.util.List;

/** What a logged batch was answered, and the digest of its body if it had a key. */
public record Receipt(long digest, long seq, List<String> missing) {}
