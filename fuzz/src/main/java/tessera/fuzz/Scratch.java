package tessera.fuzz;

import java.nio.file.Path;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.file.Checksums;
import tessera.store.file.DataDirectory;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.Jobs;

/** Real files, for the decoders that read nothing else. Closing it deletes and unmaps them. */
final class Scratch implements AutoCloseable {
  private final FileDisk disk;
  private final Jobs jobs = new Jobs(new ThreadLoop("fuzz"));
  private DataDirectory directory;

  Scratch(Path path) {
    disk = FileDisk.open(path);
    directory = new DataDirectory(disk, jobs);
  }

  DataFile create(String name) {
    return directory.create(name);
  }

  Extent fileOf(String name, byte[] bytes) {
    DataFile file = create(name);
    file.write(0, bytes);
    return new Extent(file, 0, bytes.length, Checksums.of(bytes, bytes.length));
  }

  /** It can be used again afterwards. */
  @Override
  public void close() {
    directory.close();
    disk.list().forEach(disk::delete);
    directory = new DataDirectory(disk, jobs);
  }
}
