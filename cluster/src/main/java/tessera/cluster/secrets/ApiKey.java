package tessera.cluster.secrets;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Pattern;

/** What a client sends as {@code Authorization: Bearer}. The name is for operators. */
public record ApiKey(String name, Access role, String secret, KeyLimits limits) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.-]{0,31}");

  /** Longer than any name, so that a line with its words swapped cannot put one in a message. */
  private static final Pattern SECRET = Pattern.compile("[\\w.~+/=-]{33,256}");

  private static final int RANDOM_BYTES = 32;

  public ApiKey {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a key's name is 1 to 32 letters, digits, dots, hyphens and underscores");
    }
    if (!SECRET.matcher(secret).matches()) {
      throw new IllegalArgumentException("a key is 33 to 256 characters of Base64");
    }
    if (limits.onlySearches() && role != Access.SEARCH) {
      throw new IllegalArgumentException("only a search key can have a scope, fields or origins");
    }
  }

  public ApiKey(String name, Access role, String secret) {
    this(name, role, secret, KeyLimits.NONE);
  }

  public ApiKey limitedTo(KeyLimits narrower) {
    return new ApiKey(name, role, secret, narrower);
  }

  /** Empty, or a space and its limits. */
  String limitsSuffix() {
    return limits.equals(KeyLimits.NONE) ? "" : " " + limits;
  }

  /** The prefix lets a scanner for leaked secrets know one. */
  public static ApiKey generate(String name, Access role) {
    byte[] random = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(random);
    return new ApiKey(
        name, role, "tessera_" + Base64.getUrlEncoder().withoutPadding().encodeToString(random));
  }

  @Override
  public String toString() {
    return name + " (" + role + ")" + limitsSuffix();
  }
}
