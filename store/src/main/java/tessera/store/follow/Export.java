package tessera.store.follow;

import tessera.store.id.LogId;

/** What a node of the source can do for a follower that asks for records. */
public sealed interface Export {
  /** It may ship the committed records after this one. */
  record After(LogId record) implements Export {}

  /** It is behind that follower, or is not the owner. Another node may do, or this one later. */
  record NotYet() implements Export {}

  /** Its log no longer has that position, or never had it. */
  record Gone() implements Export {}
}
