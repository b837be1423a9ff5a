package tessera.verify.oracle;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.verify.oracle.Oracle.Line;

/**
 * What each line adds to an id's {@link Past}. It restates which values the product keeps, so that
 * even the exceptions to the order of versions can be checked. OrderOfVersionsTest checks the
 * order.
 */
record PastKeeper(AttributeNames attributes, RememberedFilters filters) {
  /** Call it before the patch is applied. */
  boolean addPatch(Line patch, Stamps stamps, @Nullable Item listing) {
    if (listing == null && !patch.mayBeHeld()) {
      return false;
    }
    long version = patch.version().orElseThrow();
    List<String> won =
        stamps.olderThan(version, patch.orEqual() && listing != null, patch.names(), attributes);
    Past known = stamps.past.copy();
    boolean adds = false;
    for (String name : patch.names().stream().filter(this::canBeFiltered).toList()) {
      String field = Past.fieldOf(name);
      long own = stamps.of(name, attributes);
      boolean wins = won.contains(name);
      OptionalLong since = known.oldestOf(field);
      boolean isKept;
      if (since.isPresent()) {
        isKept = wins || listing == null || version > since.getAsLong();
      } else if (listing == null) {
        isKept = stamps.keptOutBy >= 0 || !patchedIn(field, stamps).isEmpty();
      } else {
        isKept = wins && stamps.hasOneForEveryField() && filters.newestOn(field) > own;
      }
      if (isKept && (wins || (version > stamps.ofEveryField() && version != own))) {
        if (stamps.past.oldestOf(field).isEmpty()) {
          Item present = Objects.requireNonNull(listing != null ? listing : stamps.held);
          addPatches(field, stamps, present);
          if ((listing != null || stamps.keptOutBy >= 0)
              && !patchedIn(field, stamps).contains(field)) {
            stamps.past.add(new Past.Value(stamps.ofEveryField(), field, present), true);
          }
        }
        Item alone =
            attributes.patched(patch.members().only(List.of()), List.of(name), patch.members());
        stamps.past.add(new Past.Value(version, name, alone), wins);
        adds = true;
      }
    }
    return adds;
  }

  /** Call it after the put is applied. */
  void addPut(Line put, Stamps stamps, boolean existed, Item listing) {
    Item sent = attributes.gathered(put.members(), put.names());
    for (Field field : attributes.inForce().fields()) {
      boolean isKnown = stamps.past.oldestOf(field.name()).isPresent();
      if (!patchedIn(field.name(), stamps).isEmpty() && (isKnown || !existed)) {
        if (!isKnown) {
          addPatches(field.name(), stamps, listing);
        }
        stamps.past.add(
            new Past.Value(stamps.ofEveryField(), field.name(), sent), put.orEqual() && existed);
      }
    }
  }

  /** That of the row from before, and what each side has now. */
  Past afterRestore(Line line, boolean isFirstNewer, Stamps before) {
    Stamps both = before.copy();
    List<String> fields =
        attributes.inForce().fields().stream()
            .map(Field::name)
            .filter(this::canBeFiltered)
            .toList();
    if (before.keptOutBy < 0 && fields.stream().allMatch(it -> patchedIn(it, before).isEmpty())) {
      return new Past();
    }
    for (String field : fields) {
      if (before.past.oldestOf(field).isEmpty() && before.held != null) {
        addPatches(field, both, before.held);
        if (before.keptOutBy >= 0 && !patchedIn(field, before).contains(field)) {
          both.past.add(new Past.Value(before.ofEveryField(), field, before.held), false);
        }
      }
    }
    Line first = line.steps().getFirst();
    long whole = first.verb().equals("patch") ? -1 : first.version().orElse(-1);
    Set<String> ofPut = new HashSet<>(fields);
    for (Line step : line.steps()) {
      if (step.verb().equals("patch") && step.version().orElseThrow() > whole) {
        for (String name : step.names().stream().filter(this::canBeFiltered).toList()) {
          Item alone =
              attributes.patched(step.members().only(List.of()), List.of(name), step.members());
          both.past.add(new Past.Value(step.version().orElseThrow(), name, alone), false);
          ofPut.remove(name);
        }
      }
    }
    RestoreLine restore = Objects.requireNonNull(line.restore());
    if (isFirstNewer && whole >= 0 && (first.verb().equals("put") || restore.keptOutBy() >= 0)) {
      Item put =
          first.verb().equals("put")
              ? attributes.gathered(first.members(), first.names())
              : Item.of(restore.keptOut(), attributes.analysed(), attributes.vocabulary());
      ofPut.forEach(field -> both.past.add(new Past.Value(whole, field, put), false));
    }
    return both.past;
  }

  private void addPatches(String field, Stamps stamps, Item present) {
    for (String name : patchedIn(field, stamps)) {
      stamps.past.add(new Past.Value(stamps.of(name, attributes), name, present), true);
    }
  }

  void dropNeedless(Stamps stamps) {
    stamps.past.dropIf(
        value ->
            value.version() < stamps.ofEveryField()
                || patchedIn(Past.fieldOf(value.name()), stamps).isEmpty());
  }

  /** The names in a field that are newer than the last put or delete, and can be filtered. */
  private List<String> patchedIn(String field, Stamps stamps) {
    return stamps.notOlderThan(stamps.ofEveryField()).stream()
        .filter(name -> stamps.of(name, attributes) > stamps.ofEveryField())
        .filter(name -> Past.fieldOf(name).equals(field) && canBeFiltered(name))
        .toList();
  }

  private boolean canBeFiltered(String name) {
    return attributes
        .inForce()
        .field(attributes.parentOf(name).orElse(name))
        .map(Field::type)
        .filter(
            List.of(FieldType.KEYWORD, FieldType.ATTRIBUTES, FieldType.INTEGER, FieldType.BOOLEAN)
                ::contains)
        .isPresent();
  }
}
