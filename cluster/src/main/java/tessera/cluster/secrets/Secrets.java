package tessera.cluster.secrets;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What a secrets file holds. */
public record Secrets(Authority authority, List<ApiKey> keys) {
  public Secrets {
    keys = List.copyOf(keys);
    Set<String> names = new HashSet<>();
    Set<String> secrets = new HashSet<>();
    for (ApiKey key : keys) {
      if (!names.add(key.name())) {
        throw new IllegalArgumentException("there is already a key named " + key.name());
      }
      if (!secrets.add(key.secret())) {
        throw new IllegalArgumentException("the key " + key.name() + " repeats another");
      }
    }
  }

  /** A new authority, and a key of each role that is named for it. */
  public static Secrets generate() {
    return new Secrets(
        Certificates.newAuthority(),
        Stream.of(Access.SEARCH, Access.EXPORT, Access.WRITE, Access.ADMIN)
            .map(role -> ApiKey.generate(role.toString(), role))
            .toList());
  }

  public ApiKey key(String name) {
    return keys.stream()
        .filter(key -> key.name().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("no key has that name"));
  }

  /** The first of the highest role. In a rotation, that is the one that every node still knows. */
  public ApiKey strongestKey() {
    return keys.stream()
        .sorted(Comparator.comparing(ApiKey::role).reversed())
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the secrets hold no API key"));
  }

  public Secrets with(ApiKey added) {
    return new Secrets(authority, Stream.concat(keys.stream(), Stream.of(added)).toList());
  }

  public Secrets without(String name) {
    ApiKey revoked = key(name);
    return new Secrets(authority, keys.stream().filter(key -> !key.equals(revoked)).toList());
  }
}
