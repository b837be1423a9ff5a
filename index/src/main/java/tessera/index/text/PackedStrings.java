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

  /** How many sort before a string, given that they are sorted. */
  int placeOf(String string) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBefore(middle, string)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isBefore(int index, String string) {
    int length = starts[index + 1] - starts[index];
    for (int at = 0; at < Math.min(length, string.length()); at++) {
      int order = joined.charAt(starts[index] + at) - string.charAt(at);
      if (order != 0) {
        return order < 0;
      }
    }
    return length < string.length();
  }

  @Override
  public int size() {
    return starts.length - 1;
  }
}
