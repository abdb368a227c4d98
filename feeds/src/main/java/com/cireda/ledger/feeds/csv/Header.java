package com.cireda.ledger.feeds.csv;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds mapping values to the columns of one file. Names ignore case, spaces and punctuation. */
final class Header {
  private static final Pattern IGNORED = Pattern.compile("[^\\p{L}\\p{N}]");

  private final List<String> names;
  private final List<String> keys;
  private final Set<String> problems = new LinkedHashSet<>();
  private int matchCount;
  private boolean lastColumnBound;

  Header(List<String> names) {
    this.names = names;
    keys = names.stream().map(Header::toKey).toList();
  }

  /** {@code $NAME} is a required column, {@code $NAME?} an optional one. */
  Cell bindCell(@Nullable String value) {
    if (value == null) {
      return Cell.ABSENT;
    }
    if (!value.startsWith("$")) {
      return new Cell(value, -1, value);
    }
    int index = keys.indexOf(toKey(value));
    String name = value.substring(1).replace("?", "");
    if (index < 0) {
      if (!value.endsWith("?")) {
        problems.add("no column " + name);
      }
      return new Cell(name, -1, "");
    }
    if (index != keys.lastIndexOf(toKey(value))) {
      problems.add("two columns named " + name);
    }
    matchCount++;
    lastColumnBound |= index == names.size() - 1;
    return new Cell(name, index, "");
  }

  /** Returns each number that, put in place of {@code #}, makes {@code value} name a column. */
  List<String> listNumbers(String value) {
    return IntStream.range(1, 100)
        .mapToObj(Integer::toString)
        .filter(number -> keys.contains(toKey(value.replace("#", number))))
        .toList();
  }

  int getColumnCount() {
    return names.size();
  }

  boolean isLastColumnBound() {
    return lastColumnBound;
  }

  int getMatchCount() {
    return matchCount;
  }

  /** Returns why the values bound so far do not fit this header. */
  Set<String> getProblems() {
    return problems;
  }

  private static String toKey(String name) {
    return IGNORED.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
