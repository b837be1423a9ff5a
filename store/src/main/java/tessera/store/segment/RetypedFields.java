package tessera.store.segment;

import tessera.index.listing.Overlay;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * The fields to which two schemas give different types. An overlay holds numbers as one type sorts
 * them, so none may change such a field in a journal that both schemas read.
 *
 * @param bits by ordinal. Ordinals 64 apart share a bit, which only rules out more overlays.
 */
public record RetypedFields(long bits) {
  public static RetypedFields between(Schema schema, Schema next) {
    long bits = 0;
    for (Field field : schema.fields()) {
      bits |= field.takesValuesAs(next.fields().get(field.ordinal())) ? 0 : 1L << field.ordinal();
    }
    return new RetypedFields(bits);
  }

  public boolean isChangedBy(Overlay overlay) {
    return bits != 0 && overlay.changesNumber(ordinal -> (bits >>> ordinal & 1) != 0);
  }
}
