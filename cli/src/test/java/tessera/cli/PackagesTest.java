package tessera.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This is here because {@code cli} has every product module on its class path. */
class PackagesTest {
  @ParameterizedTest
  @ValueSource(strings = {"index", "store", "cluster", "server", "client", "cli"})
  void packagesFormNoCycle(String module) {
    var classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("tessera." + module);
    slices().matching("tessera.(**)").should().beFreeOfCycles().check(classes);
  }
}
