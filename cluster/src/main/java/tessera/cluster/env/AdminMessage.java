package tessera.cluster.env;

import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ClusterStatus;
import tessera.index.Refusal;
import tessera.store.id.Epoch;

/** An operator's requests about the receiver's group, from a node of another. */
public sealed interface AdminMessage extends Message {
  record AskSurvey(long id) implements AdminMessage {}

  /** It ends only this epoch, however late it arrives. */
  record AskHandOver(long id, @Nullable String successor, Epoch epoch) implements AdminMessage {}

  record AskRemoval(long id, String name) implements AdminMessage {}

  /** A survey, or the name of the node that took over or was removed, or a refusal's detail. */
  record GroupAnswer(
      long id, @Nullable ClusterStatus status, Refusal.@Nullable Code refusal, String text)
      implements AdminMessage {}
}
