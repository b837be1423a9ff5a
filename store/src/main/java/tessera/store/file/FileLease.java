package tessera.store.file;

import java.util.List;

/** Keeps files open and mapped for a job. Taken and released on the loop. */
public final class FileLease {
  private List<DataFile> files;

  public FileLease(List<DataFile> files) {
    this.files = List.copyOf(files);
    for (DataFile file : files) {
      if (file.swept) {
        throw new IllegalStateException(file.name() + " was already swept");
      }
      file.leases++;
    }
  }

  /** Safe to repeat. */
  public void release() {
    files.forEach(file -> file.leases--);
    files = List.of();
  }
}
