package tessera.cluster.replication;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.FollowMessage.AskCopy;
import tessera.cluster.env.FollowMessage.Pull;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.group.Member;
import tessera.index.io.CorruptDataException;
import tessera.store.checkpoint.Backup;
import tessera.store.config.Formats;
import tessera.store.follow.Export;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.StreamPosition;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;

/**
 * Gives follower clusters this group's committed records, its files and its images. Nothing waits
 * for them. What they still need is pinned as a slow reader's snapshot is, within the same limits.
 */
public final class LogExporter {
  private static final int MOST_STREAMS = 64;
  private static final int MOST_IMAGES = 16;
  private static final Duration STREAM_SILENT = Duration.ofSeconds(3);

  /** Longer, since the follower would lose its whole copy. */
  private static final Duration COPY_SILENT = Duration.ofSeconds(30);

  private record Key(Member puller, long session) {}

  private static final class HeldImage {
    @Nullable Backup backup;
    long heardAt;
  }

  private final LocalNode self;
  private final Freshness freshness;
  private final Children children;
  private final FileService files;
  private final Supplier<? extends LogSource> role;
  private final Consumer<CorruptDataException> onDamage;
  private final Map<Member, Child> streams = new LinkedHashMap<>();
  private final Map<Key, HeldImage> images = new LinkedHashMap<>();
  private Member run;

  public LogExporter(
      LocalNode self,
      Freshness freshness,
      Children children,
      FileService files,
      Supplier<? extends LogSource> role,
      Consumer<CorruptDataException> onDamage) {
    this.self = self;
    this.freshness = freshness;
    this.children = children;
    this.files = files;
    this.role = role;
    this.onDamage = onDamage;
    this.run = self.member();
  }

  public void onPull(Member from, Pull pull) {
    if (!isFit()) {
      return;
    }
    switch (self.store().log().export(pull.position())) {
      case Export.NotYet _ -> streams.remove(from);
      case Export.Gone _ -> decline(from, pull.session());
      case Export.After(LogId after) -> {
        var start = new StreamPosition(self.store().lineage().timeline(), after);
        if (start.equals(pull.position())) {
          pin(Objects.requireNonNullElse(pull.needed(), after.position()));
          ship(from, pull.session(), after);
        } else {
          self.send(from, new FollowMessage.Start(pull.session(), start));
        }
      }
    }
  }

  public void onAck(Member from, LogMessage.Ack ack) {
    Child stream = streams.get(from);
    if (stream != null && stream.session() == ack.session() && isFit()) {
      stream.onAck(ack);
      feed(stream, /* heartbeat= */ false);
    }
  }

  public void onLeave(Member from, long session) {
    streams.computeIfPresent(from, (_, stream) -> stream.session() == session ? null : stream);
    release(new Key(from, session));
  }

  public void onAskCopy(Member from, AskCopy ask) {
    var key = new Key(from, ask.session());
    HeldImage held = images.get(key);
    if (held != null) {
      held.heardAt = self.now();
      answer(key, ask.hasImage() ? null : held.backup);
    } else if (ask.hasImage()) {
      decline(from, ask.session());
    } else if (from.group().partitions() != self.group().partitions()
        && self.store().misplacedListings() > 0) {
      // Dividing anew would drop them, or put one id in a partition twice. The node's status says
      // so.
      decline(from, ask.session());
    } else if (canImage(ask.round())) {
      hold(key, ask.round() == null ? OptionalLong.empty() : OptionalLong.of(ask.round()));
    }
  }

  /** An image's files outlast the snapshot, which may expire while they cross. */
  public void onAskChunk(Member from, FileMessage.AskChunk ask) {
    Blob blob = ask.blob();
    images.values().stream()
        .map(held -> held.backup)
        .filter(backup -> backup != null && backup.contents().image().blobs().contains(blob))
        .findFirst()
        .ifPresentOrElse(
            backup ->
                backup.read(
                    blob.name(),
                    ask.offset(),
                    Blobs.chunkBytes(blob, ask.offset()),
                    bytes ->
                        self.sendInAnyOrder(
                            from,
                            new FileMessage.Chunk(
                                blob, ask.offset(), bytes.orElse(new byte[0]), null))),
            () -> files.onAskChunk(from, ask));
  }

  /** Call it after each commit. */
  public void feedAll() {
    if (!streams.isEmpty() && isFit()) {
      List.copyOf(streams.values()).forEach(stream -> feed(stream, /* heartbeat= */ false));
    }
  }

  public void tick() {
    boolean hasAnotherLog = !run.equals(self.member());
    run = self.member();
    streams.values().removeIf(stream -> hasAnotherLog || !stream.isHeardWithin(STREAM_SILENT));
    for (Map.Entry<Key, HeldImage> each : List.copyOf(images.entrySet())) {
      HeldImage held = each.getValue();
      if (hasAnotherLog
          || self.passed(COPY_SILENT, held.heardAt)
          || self.store().disk().isShort()) {
        release(each.getKey());
      } else if (held.backup != null) {
        pin(held.backup.contents().image().at().position());
      }
    }
  }

  /** One that is behind or cut off may have a history that the cluster has given up. */
  private boolean isFit() {
    return freshness.isServing() && run.equals(self.member());
  }

  private void ship(Member to, long session, LogId after) {
    Child stream = streams.get(to);
    if (stream == null ? streams.size() < MOST_STREAMS : stream.session() < session) {
      stream = new Child(self, to, new LogMessage.Follow(session, after, false, true, true, null));
      streams.put(to, stream);
    }
    if (stream != null && stream.session() == session) {
      stream.onAck(new LogMessage.Ack(session, after.position(), LogPosition.START, null));
      self.send(
          to,
          new FollowMessage.Exporting(
              session, role.get().offers(), Outlooks.forChild(self, stream)));
      feed(stream, /* heartbeat= */ true);
    }
  }

  private void feed(Child stream, boolean heartbeat) {
    try {
      stream
          .feed(/* leading= */ false, /* standby= */ false, heartbeat)
          .ifPresent(_ -> decline(stream.member(), stream.session()));
    } catch (CorruptDataException damage) {
      streams.remove(stream.member());
      onDamage.accept(damage);
    }
  }

  private void pin(LogPosition needed) {
    if (!self.store().log().retainedAfter().isAfter(needed)) {
      children.noteUse(needed);
    }
  }

  private void decline(Member to, long session) {
    onLeave(to, session);
    self.send(to, new LogMessage.Decline(session, LogMessage.Decline.Reason.RECLAIMED));
  }

  private boolean canImage(@Nullable Long round) {
    return isFit()
        && images.size() < MOST_IMAGES
        && !self.store().disk().isShort()
        && !self.store().lineage().follows()
        && self.store().config().filter(own -> own.formats().hasLog(Formats.SIXTH_LOG)).isPresent()
        && (round == null || self.store().log().imageRound() >= round);
  }

  private void hold(Key key, OptionalLong round) {
    var held = new HeldImage();
    held.heardAt = self.now();
    images.put(key, held);
    self.store()
        .images()
        .forFollower(
            round,
            made -> {
              if (!held.equals(images.get(key))) {
                made.ifPresent(Backup::release);
              } else if (made.isEmpty()) {
                decline(key.puller, key.session);
              } else {
                held.backup = made.get();
                answer(key, held.backup);
              }
            });
  }

  private void answer(Key key, @Nullable Backup news) {
    self.send(
        key.puller,
        news == null
            ? new FollowMessage.Exporting(key.session, List.of(), null)
            : new FollowMessage.Copy(key.session, news.contents().image()));
  }

  private void release(Key key) {
    HeldImage held = images.remove(key);
    if (held != null && held.backup != null) {
      held.backup.release();
    }
  }
}
