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

  static BadRow value(String field, String text, String fault) {
    return value(text, fault).in(field);
  }

  /** The same fault, said of a field. */
  BadRow in(String field) {
    return new BadRow("field " + Json.excerpt(field) + ": " + getMessage());
  }
}
