package tessera.store.follow;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tessera.store.checkpoint.Image;
import tessera.store.id.GroupId;
import tessera.store.id.LogPosition;
import tessera.store.id.StreamPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;

/**
 * The log of one of the source's groups, as a follower's leader copies it. It drops whatever it
 * does not want, so answers may be late or repeated.
 */
public interface SourceStream {
  /** What is to be asked of the source. */
  sealed interface Want {}

  /** It is full, or waits for files or for its own primary. */
  record Nothing() implements Want {}

  /** The committed records after a position, all of them, in order. */
  record Records(StreamPosition position) implements Want {}

  /** An image of the state after a round, or of the newest state. */
  record ImageOf(OptionalLong round) implements Want {}

  /** Whose log it is. */
  GroupId source();

  /** See {@link tessera.store.part.SourceShare#lender}. */
  Optional<GroupId> lender();

  Want want();

  /** Whether it goes on by records, even if it wants none just now. */
  boolean takesRecords();

  /** Takes the answer to {@link Records}. The files that they need may come later. */
  void copy(StreamPosition asked, List<LogRecord> records);

  /** Takes the answer to {@link ImageOf}. Its files may come later. */
  void copy(Image image);

  /**
   * The source cannot give what this asks for: its log lacks that position, or it no longer has
   * that round. All groups then begin again with images.
   */
  void gone(Want asked);

  /** The source's files that it waits for, in the order in which it needs them. */
  List<Blob> lacking();

  /** By how much its group's images do not fit the disk. Meanwhile it asks for no file of them. */
  long lackingRoomBytes();

  /**
   * Whether the committed log can go no further without this {@link #lacking} file. Until then it
   * may yet bring the inputs from which a merge's output is made.
   */
  boolean waitsFor(Blob lacked);

  /** The position just before the first record that names a file which is {@link #lacking}. */
  Optional<LogPosition> lackingAfter();

  /** The source no longer has a file that is {@link #lacking}. */
  void gone(Blob lacked);

  /** The files that the source is about to log. Gives those that are worth fetching ahead. */
  List<Blob> expect(List<Blob> offers);

  /** The blob as which a file of the source is to be written here. */
  Blob local(Blob ofSource);

  /** A file has arrived. */
  void onFile();
}
