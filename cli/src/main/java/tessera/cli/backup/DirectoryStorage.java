package tessera.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tessera.store.env.Disk;
import tessera.store.env.FileDisk;

/** A local or mounted directory. */
record DirectoryStorage(Path directory) implements BackupStorage {
  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> entry.getFileName().toString()).toList();
    }
  }

  /** It has some only if it was copied from an object store. */
  @Override
  public List<String> listFolders() throws IOException {
    Path folders = directory.resolve(BackupDescription.FOLDERS);
    if (!Files.isReadable(folders)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.walk(folders, 2)) {
      return entries.map(entry -> directory.relativize(entry).toString()).toList();
    }
  }

  @Override
  public InputStream open(String name) throws IOException {
    return Files.newInputStream(directory.resolve(name));
  }

  @Override
  public BackupStorage.Writer lock() {
    return new Locked(this, FileDisk.open(directory));
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private record Locked(DirectoryStorage storage, FileDisk files) implements BackupStorage.Writer {
    @Override
    public BackupDescription begin(BackupDescription backup, BackupRepository.Contents earlier) {
      return backup;
    }

    @Override
    public boolean has(BackupDescription.File file, Runnable onProgress) throws IOException {
      return new BackupRepository(storage).isSound(file, onProgress);
    }

    @Override
    public boolean isSame(BackupDescription.File file, RemoteBackup remote) throws IOException {
      return remote.startsAs(file, storage.directory.resolve(file.nameInRepository()));
    }

    @Override
    public Fetched fetch(BackupDescription.File file, RemoteBackup remote) throws IOException {
      String partial = file.nameInRepository() + BackupDownload.PARTIAL;
      Path path = storage.directory.resolve(partial);
      if (Files.exists(path)
          && !(BackupRepository.isReadable(path, remote::noteProgress)
              && remote.startsAs(file, path))) {
        files.delete(partial);
      }
      try (Disk.File to = files.open(partial).orElseGet(() -> files.create(partial))) {
        long resumedBytes = to.length();
        for (long offset; (offset = to.length()) < file.bytes(); ) {
          to.write(offset, MemorySegment.ofArray(remote.read(file, offset)));
        }
        return () -> shelve(file, resumedBytes);
      }
    }

    private void shelve(BackupDescription.File file, long resumedBytes) throws IOException {
      String partial = file.nameInRepository() + BackupDownload.PARTIAL;
      try (Disk.File whole = files.open(partial).orElseThrow()) {
        whole.writeAgain(0, resumedBytes);
        whole.sync();
      }
      if (!BackupRepository.copy(storage.open(partial), file, OutputStream.nullOutputStream())) {
        files.delete(partial);
        throw RemoteBackup.arrivedDamaged(file);
      }
      files.rename(partial, file.nameInRepository());
    }

    @Override
    public void publish(String name, BackupDescription backup) throws IOException {
      if (!Files.exists(storage.directory.resolve(EarlierReleaseGuard.NAME))
          && (EarlierReleaseGuard.isNeededBy(name) || needsGuard())) {
        write(EarlierReleaseGuard.NAME, EarlierReleaseGuard.contents());
      }
      files.syncDirectory();
      write(name + BackupDownload.PARTIAL, DescriptionFile.encode(backup));
      files.rename(name + BackupDownload.PARTIAL, name);
      files.syncDirectory();
    }

    @Override
    public void delete(List<String> names) throws IOException {
      for (String name : names) {
        Files.deleteIfExists(storage.directory.resolve(name));
      }
      files.syncDirectory();
      if (!needsGuard()) {
        files.delete(EarlierReleaseGuard.NAME);
      }
    }

    private boolean needsGuard() throws IOException {
      return storage.list().stream().anyMatch(EarlierReleaseGuard::isNeededBy);
    }

    private void write(String name, byte[] bytes) {
      try (Disk.File to = files.create(name)) {
        to.write(0, MemorySegment.ofArray(bytes));
        to.sync();
      }
    }

    @Override
    public void close() {
      files.close();
    }
  }
}
