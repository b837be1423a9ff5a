package tessera.store.env;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import tessera.index.io.DiskRead;

/**
 * One flat directory. Thread-safe. After a power cut a file's content is certain only up to its
 * last {@link File#sync}, and a creation, rename or deletion only up to the last {@link
 * #syncDirectory}. Failures are {@link UncheckedIOException}s; lack of room is a {@link
 * DiskFullException}, after which part of the write may be there.
 */
public interface Disk {
  /** The names of all files, sorted. */
  List<String> list();

  /** Creates an empty file, replacing any of that name. */
  File create(String name);

  Optional<File> open(String name);

  /** For a file that somebody else has put here, and that may not be ours to write. */
  default Optional<File> openToRead(String name) {
    return open(name);
  }

  /** Atomically replaces {@code to}. */
  void rename(String from, String to);

  /** Removes the name, if it is there. Open files and mappings stay readable. */
  void delete(String name);

  /** Whether a file is there, and is known to have no other name, such as in someone's copy. */
  default boolean hasOneLink(String name) {
    return false;
  }

  void syncDirectory();

  /**
   * Begins a subdirectory with these files, which are then free to be deleted here. A failure harms
   * nothing else, and so is a checked one.
   *
   * @param linked files that will never be changed
   * @param copied files that will not be until the copy is finished
   */
  default Copy beginCopy(String name, List<String> linked, List<String> copied) throws IOException {
    throw new IOException("this disk has no subdirectories");
  }

  /** The names of the finished copies and any other subdirectories, sorted. */
  default List<String> subdirectories() {
    return List.of();
  }

  /** The slow part of a copy. */
  interface Copy {
    /** Durably gives it its name, once it is whole. */
    void finish() throws IOException;
  }

  long freeBytes();

  /** How many files should be open at most. Not far beyond that, opening one ends the process. */
  default long mostOpenFiles() {
    return Long.MAX_VALUE;
  }

  /** An open file. */
  interface File extends DiskRead.File, AutoCloseable {
    long length();

    /** Cuts the file, or extends it with a hole that reads as zeros and takes no room. */
    void setLength(long length);

    void write(long offset, MemorySegment bytes);

    /**
     * Maps the file's present length read-only, until the arena closes. Later writes show through.
     */
    MemorySegment map(Arena arena);

    /** A failure is never a {@link DiskFullException}, since it may have dropped data. */
    void sync();

    /**
     * Has the disk begin on a range that has been written, once all before it has been sent. It
     * makes nothing durable, and leaves any failure for the next sync.
     */
    default void writeBack(long from, long to) {}

    /**
     * Makes the next sync write these bytes, which an earlier process left. If its sync of them
     * failed, Linux keeps them in the cache as if they were on the disk, and later syncs succeed
     * without them.
     */
    default void writeAgain(long from, long to) {
      int stepBytes = 1 << 20;
      for (long at = from; at < to; at += stepBytes) {
        MemorySegment step = MemorySegment.ofArray(new byte[(int) Math.min(stepBytes, to - at)]);
        read(at, step);
        write(at, step);
      }
    }

    @Override
    void close();
  }
}
