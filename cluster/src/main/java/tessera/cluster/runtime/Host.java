package tessera.cluster.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import tessera.cluster.net.Address;
import tessera.store.file.Checksums;

/**
 * What tells a machine from one that has a copy of its disks and its host name.
 *
 * @param hardware outlasts a reboot
 * @param boot is the same for all the containers of one running kernel
 */
record Host(String hardware, String boot) {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** What cannot be found out matches no other run's. */
  static Host local() throws IOException {
    String boot =
        Files.isReadable(BOOT_ID)
            ? Files.readAllLines(BOOT_ID).getFirst()
            : UUID.randomUUID().toString();
    return new Host(firstHardwareAddress().orElse(boot), boot);
  }

  /** Names the port and the directory that a node holds here. See {@code Member.locks}. */
  List<Integer> locksOf(Address bound, Path directory) throws IOException {
    Object inode = Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
    return List.of(digest(hardware + " " + bound), digest(boot + " " + inode));
  }

  /** Bridges and the links of containers come and go, and are numbered after the machine's own. */
  private static Optional<String> firstHardwareAddress() {
    try {
      for (NetworkInterface each :
          NetworkInterface.networkInterfaces()
              .sorted(Comparator.comparingInt(NetworkInterface::getIndex))
              .toList()) {
        byte[] address = each.getHardwareAddress();
        if (address != null) {
          return Optional.of(HexFormat.of().formatHex(address));
        }
      }
      return Optional.empty();
    } catch (SocketException unknown) {
      return Optional.empty();
    }
  }

  private static int digest(String text) {
    return ByteBuffer.wrap(Checksums.sha256(text.getBytes(UTF_8))).getInt();
  }
}
