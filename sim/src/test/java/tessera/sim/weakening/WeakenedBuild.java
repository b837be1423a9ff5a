package tessera.sim.weakening;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.platform.commons.support.ReflectionSupport;
import tessera.sim.ChildJvm;

/**
 * The product with some edits made to its source. It compiles the edited files alone, and loads
 * them with its own copy of every class that could refer to them.
 */
final class WeakenedBuild extends ClassLoader {
  /** Tests run in their module's directory. */
  private static final List<Path> SOURCES =
      List.of(
          Path.of("../cluster/src/main/java"),
          Path.of("../server/src/main/java"),
          Path.of("../store/src/main/java"));

  private final Path classes;
  private final List<String> ownPackages =
      new ArrayList<>(List.of("tessera.cluster.", "tessera.sim."));

  /** Builds it in an empty directory. */
  WeakenedBuild(List<Weakening.Replacement> edits, Path directory) throws IOException {
    super(WeakenedBuild.class.getClassLoader());
    classes = directory;
    Set<String> edited = new LinkedHashSet<>();
    for (Weakening.Replacement edit : edits) {
      Path original = sourceOf(edit.className());
      Path copy = directory.resolve(original.getFileName());
      Files.writeString(
          copy, edit.applyTo(Files.readString(edited.add(copy.toString()) ? original : copy)));
      if (original.startsWith(SOURCES.getLast())) {
        ownPackages.add("tessera.store.");
      }
    }
    if (!edited.isEmpty()) {
      compile(edited);
    }
  }

  /** Runs a scenario, named {@code Class.method}, and gives its failure if it has one. */
  Optional<Throwable> play(String scenario) throws Exception {
    if (scenario.startsWith("tessera.")) {
      return playApart(scenario);
    }
    int dot = scenario.indexOf('.');
    Class<?> type = loadClass("tessera.sim.scenario." + scenario.substring(0, dot));
    Constructor<?> constructor = type.getDeclaredConstructor();
    Method method = ReflectionSupport.findMethod(type, scenario.substring(dot + 1)).orElseThrow();
    constructor.setAccessible(true);
    method.setAccessible(true);
    try (AutoCloseable instance = (AutoCloseable) constructor.newInstance()) {
      method.invoke(instance);
      return Optional.empty();
    } catch (InvocationTargetException failed) {
      return Optional.of(failed.getCause());
    }
  }

  /** Another module's test has real threads and sockets, so it gets a JVM of its own. */
  private Optional<Throwable> playApart(String test) throws IOException, InterruptedException {
    Path tests = Path.of("..", test.split("\\.", 3)[1], "target", "test-classes");
    int dot = test.lastIndexOf('.');
    Process child =
        ChildJvm.start(
            List.of(classes, tests),
            Solo.class,
            test.substring(0, dot) + "#" + test.substring(dot + 1));
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    return child.waitFor() == 0 ? Optional.empty() : Optional.of(new AssertionError(output));
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (ownPackages.stream().noneMatch(name::startsWith)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String file = name.replace('.', '/') + ".class";
    Path weakened = classes.resolve(file);
    try (InputStream in =
        Files.exists(weakened) ? Files.newInputStream(weakened) : getResourceAsStream(file)) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  static Path sourceOf(String className) throws IOException {
    for (Path root : SOURCES) {
      try (Stream<Path> files = Files.walk(root)) {
        Optional<Path> source = files.filter(file -> file.endsWith(className + ".java")).findAny();
        if (source.isPresent()) {
          return source.get();
        }
      }
    }
    throw new IllegalArgumentException("the product has no class " + className);
  }

  private void compile(Set<String> sources) {
    Stream<String> options =
        Stream.of(
            "-proc:none", "-d", classes.toString(), "-cp", System.getProperty("java.class.path"));
    String[] arguments = Stream.concat(options, sources.stream()).toArray(String[]::new);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments) != 0) {
      throw new IllegalStateException("the edits do not compile:\n" + errors.toString(UTF_8));
    }
  }
}
