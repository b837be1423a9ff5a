package tessera.index.text;

import java.util.AbstractList;
import java.util.Collection;
import java.util.RandomAccess;

/** Many short strings, at four bytes each beyond their characters. Immutable. */
final class PackedStrings extends AbstractList<String> implements RandomAccess {
  private final String joined;
  private final int[] starts;

  PackedStrings(Collection<String> strings) {
    joined = String.join("", strings);
    starts = new int[strings.size() + 1];
    int count = 0;
    for (String string : strings) {
      starts[count + 1] = starts[count] + string.length();
      count++;
    }
  }

  @Override
  public String get(int index) {
    return joined.substring(starts[index], starts[index + 1]);
  }

  @Override
  public int size() {
    return starts.length - 1;
  }
}
