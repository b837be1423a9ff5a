package tessera.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.store.env.Disk;
import tessera.store.memory.MemoryBudget;

class FileOutputTest {
  private final List<String> steps = new ArrayList<>();

  @Test
  void theDiskGetsALargeFileAMebibyteAtATimeAndSyncsEveryEighth() throws IOException {
    var file = new DataFile("segment", recordingFile(), Arena::ofAuto, new MemoryBudget(0));

    new FileOutput(file, () -> false).write(new byte[(10 << 20) + 300_000]);

    assertThat(String.join(" ", steps)).isEqualTo("0-1 1-2 2-3 3-4 4-5 5-6 6-7 sync 8-9 9-10");
  }

  private Disk.File recordingFile() {
    return (Disk.File)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Disk.File.class},
            (_, method, args) ->
                switch (method.getName()) {
                  case "sync" -> steps.add("sync");
                  case "writeBack" ->
                      steps.add(((long) args[0] >> 20) + "-" + ((long) args[1] >> 20));
                  default -> 0L;
                });
  }
}
