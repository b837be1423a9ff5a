package tessera.verify.search;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty catalogue of the default schema. */
abstract class CatalogueFixture {
  Catalogue catalogue;

  @BeforeEach
  void openCatalogue(@TempDir Path directory) {
    catalogue = new Catalogue(directory);
  }

  @AfterEach
  void closeCatalogue() {
    catalogue.close();
  }
}
