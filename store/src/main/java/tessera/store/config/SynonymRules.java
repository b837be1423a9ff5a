package tessera.store.config;

/**
 * The synonyms in a {@link Config}.
 *
 * @param json what {@link tessera.index.text.Synonyms#check} takes
 * @param since the first snapshot that had them
 */
public record SynonymRules(String json, long since) {
  public static final SynonymRules NONE = new SynonymRules("[]", 0);
}
