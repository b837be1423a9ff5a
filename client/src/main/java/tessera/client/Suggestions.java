package tessera.client;

import java.util.List;
import java.util.Optional;

/**
 * What a search box offers.
 *
 * @param corrected what was typed with its typos mended, if it had any
 * @param queries its completions, the commonest first
 */
public record Suggestions(Optional<String> corrected, List<String> queries) {}
