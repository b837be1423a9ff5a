package tessera.store.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.io.CorruptDataException;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.file.DataDirectory;
import tessera.store.file.DataFile;
import tessera.store.file.Jobs;
import tessera.store.id.Epoch;
import tessera.store.part.Part;
import tessera.store.part.PartId;

class KeyRunTest {
  private final ThreadLoop loop = new ThreadLoop("keys");
  private FileDisk disk;
  private DataDirectory directory;
  private long made;

  @BeforeEach
  void open(@TempDir Path path) {
    disk = FileDisk.open(path);
    directory = new DataDirectory(disk, new Jobs(loop));
  }

  @AfterEach
  void close() {
    directory.close();
    disk.close();
    loop.close();
  }

  @Test
  void aMergedRunHasEveryReceiptAndNoOther() throws IOException {
    List<KeyRun> runs =
        List.of(
            run(KeyRunWriter.build(receipts(0, 5000), 10)),
            run(KeyRunWriter.build(receipts(5000, 5001), 30)),
            run(KeyRunWriter.build(receipts(5001, 9000), 20)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    KeyRunWriter.merge(runs, out, Arena.ofAuto());
    KeyRun merged = run(out.toByteArray());

    receipts(0, 9000)
        .forEach(
            (key, receipt) -> assertThat(merged.find(key, (_, _, _) -> true)).contains(receipt));
    receipts(9000, 12_000)
        .keySet()
        .forEach(key -> assertThat(merged.find(key, (_, _, _) -> true)).isEmpty());
    assertThat(merged.isExpired(KeyRun.LIFETIME.toMillis() + 30)).isFalse();
    assertThat(merged.isExpired(KeyRun.LIFETIME.toMillis() + 31)).isTrue();
  }

  @Test
  void aMergeKeepsTheReceiptWithTheHighestSeq() throws IOException {
    SortedMap<IdempotencyKey, Receipt> applied = receipts(0, 300);
    SortedMap<IdempotencyKey, Receipt> refused = receipts(0, 300);
    refused.replaceAll((_, _) -> Receipt.SETTLED);
    List<KeyRun> runs =
        Stream.of(refused, applied, refused).map(each -> run(KeyRunWriter.build(each, 0))).toList();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    KeyRunWriter.merge(runs, out, Arena.ofAuto());

    KeyRun merged = run(out.toByteArray());
    applied.forEach(
        (key, receipt) -> assertThat(merged.find(key, (_, _, _) -> true)).contains(receipt));
  }

  @Test
  void aMergeCopiesListsThatCrossOrExceedItsReads() throws IOException {
    SortedMap<IdempotencyKey, Receipt> receipts = receipts(0, 30_000);
    receipts.put(
        IdempotencyKey.of("long"),
        new Receipt(0, 0, Collections.nCopies(10_000, "a missing id"), null));
    byte[] bytes = KeyRunWriter.build(receipts, 0);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    KeyRunWriter.merge(List.of(run(bytes)), out, Arena.ofAuto());

    assertThat(out.toByteArray()).isEqualTo(bytes);
  }

  @Test
  void keysThatShareTheirFirstHalfAreStillFound() throws IOException {
    SortedMap<IdempotencyKey, Receipt> receipts = new TreeMap<>();
    for (int i = 0; i < 1000; i++) {
      receipts.put(new IdempotencyKey(Long.MAX_VALUE, i), new Receipt(0, i, List.of(), null));
    }
    KeyRun run = run(KeyRunWriter.build(receipts, 0));

    receipts.forEach(
        (key, receipt) -> assertThat(run.find(key, (_, _, _) -> true)).contains(receipt));
  }

  @Test
  void noFlippedBitHidesAKeyOrChangesAnAnswer() throws IOException {
    SortedMap<IdempotencyKey, Receipt> receipts = receipts(0, 4);
    byte[] sound = KeyRunWriter.build(receipts, 0);
    for (int at = 0; at < sound.length; at++) {
      byte[] bytes = sound.clone();
      bytes[at] ^= (byte) (1 << (at % 8));
      assertThatThrownBy(
              () -> {
                KeyRun run = run(bytes);
                receipts.forEach(
                    (key, receipt) ->
                        assertThat(run.find(key, (_, _, _) -> true)).contains(receipt));
              })
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void aMergeDoesNotPassOnAFlippedBitOfAList() throws IOException {
    byte[] sound = KeyRunWriter.build(receipts(0, 4), 0);
    int end = sound.length - KeyRun.FOOTER.sizeBytes();
    long listsBytes = run(sound).listsBytes();
    assertThat(listsBytes).isPositive();
    for (int at = end - (int) listsBytes; at < end; at++) {
      byte[] bytes = sound.clone();
      bytes[at] ^= (byte) (1 << (at % 8));
      List<KeyRun> damaged = List.of(run(bytes));
      assertThatThrownBy(
              () -> KeyRunWriter.merge(damaged, new ByteArrayOutputStream(), Arena.ofAuto()))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  private static SortedMap<IdempotencyKey, Receipt> receipts(int from, int to) {
    SortedMap<IdempotencyKey, Receipt> receipts = new TreeMap<>();
    for (int i = from; i < to; i++) {
      List<String> missing = i % 3 == 0 ? List.of("é" + i, "b") : List.of();
      receipts.put(
          IdempotencyKey.of("key " + i),
          new Receipt(
              -i, i, missing, i % 3 == 0 ? null : Collections.nCopies(i % 3 - 1, "late" + i)));
    }
    return receipts;
  }

  private KeyRun run(byte[] bytes) {
    Part part = Part.inline(new PartId(PartId.Kind.KEYS, new Epoch(1), ++made), bytes);
    DataFile file = directory.create(part.id().name());
    file.write(0, bytes);
    return new KeyRun(part, part.at(file, 0));
  }
}
