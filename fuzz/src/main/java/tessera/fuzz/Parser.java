package tessera.fuzz;

import java.io.IOException;
import java.nio.file.Path;

/** The targets, by the names that the command line gives them. */
enum Parser {
  HTTP,
  WRITES,
  SEARCHES,
  GATHERS,
  SCHEMAS,
  TOKENS,
  FRAMES,
  RECORDS,
  CHECKPOINTS,
  PATCHES,
  RECIPES,
  KEYS,
  SEGMENTS;

  Target open(Path scratch) throws IOException {
    return switch (this) {
      case HTTP -> new HttpRequests();
      case WRITES -> new Batches();
      case SEARCHES -> new Searches();
      case GATHERS -> new Gathers();
      case SCHEMAS -> new Schemas();
      case TOKENS -> new Tokens();
      case FRAMES -> new Frames();
      case RECORDS -> new LogRecords();
      case CHECKPOINTS -> new Checkpoints(scratch.resolve("checkpoints"));
      case PATCHES -> new PatchSets(scratch.resolve("patches"));
      case RECIPES -> new MergeRecipes();
      case KEYS -> new KeyRunFiles(scratch.resolve("keys"));
      case SEGMENTS -> new Segments();
    };
  }
}
