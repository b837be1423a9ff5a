package tessera.index.listing;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;

class FieldVersionsTest {
  private static final Schema SCHEMA = Schema.listings();

  @Test
  void anExportCarriesEveryOrigin() {
    String origin = "'version':5,'origin':{'log':1,'time':9,'checksum':3,'epoch':4,'read':2,";
    Operation put = read("{'put':{'id':'a'}," + origin + "'offset':1}}");
    Operation patch = read("{'patch':{'id':'a','stock':1,'é':2}," + origin + "'offset':2}}");
    FieldVersions versions =
        FieldVersions.NONE.afterPut(put.stamp(), false).after((Operation.Patch) patch, SCHEMA);
    byte[] stored = versions.encode(SCHEMA);

    String exported = FieldVersions.decode(new BytesRef(stored), SCHEMA).toJson(false);
    var restore = (Operation.Dependent) read("{'restore':{'id':'a'},'versions':" + exported + "}");

    assertThat(exported).contains("\"origin\":", "\"origins\":");
    assertThat(restore.restored()).isEqualTo(stored);
    assertThat(restore.stamp()).isEqualTo(put.stamp());
  }

  @Test
  void anExportCarriesAPatchThatTiesWithARecord() {
    var patch = (Operation.Patch) read("{'patch':{'id':'a','stock':1},'version':5}");
    Stamp put = read("{'put':{'id':'a'},'version':5,'origin':{'log':1,'offset':1}}").stamp();
    FieldVersions versions = FieldVersions.NONE.after(patch, SCHEMA).afterPut(put, false);

    var restore =
        (Operation.Dependent)
            read("{'restore':{'id':'a'},'versions':" + versions.toJson(false) + "}");
    FieldVersions restored = FieldVersions.decode(new BytesRef(restore.restored()), SCHEMA);

    assertThat(restored.newerThan(FieldVersions.NONE.afterPut(put, false), SCHEMA).encode(SCHEMA))
        .isEqualTo(versions.encode(SCHEMA));
  }

  @Test
  void aDeleteThatTiesWithARecordDoesNotForgetIt() {
    var patch =
        (Operation.Patch)
            read("{'patch':{'id':'a','stock':1},'version':5,'origin':{'log':1,'offset':1}}");
    FieldVersions versions =
        FieldVersions.NONE.after(patch, SCHEMA).afterDelete(new Stamp(5, null));

    assertThat(versions.admitted(patch, false, SCHEMA)).isEmpty();
  }

  private static Operation read(String line) {
    return LineReader.read(1, new BytesRef(line.replace('\'', '"')), SCHEMA);
  }
}
