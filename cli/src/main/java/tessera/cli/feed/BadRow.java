package tessera.cli.feed;

import tessera.index.Json;

/** Why one row cannot be imported. The rest of the file still can. */
final class BadRow extends RuntimeException {
  private static final long serialVersionUID = 1;

  BadRow(String cause) {
    super(cause, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }

  static BadRow value(String text, String fault) {
    return new BadRow(Json.excerpt(text) + " " + fault);
  }
}
