package com.cireda.ledger.feeds.csv;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds mapping values to the columns of one file. Names ignore case, spaces and punctuation. */
final class Header {
  private static final int NUMBER_LENGTH_MAX = 3;
  private static final Pattern IGNORED = Pattern.compile("[^\\p{L}\\p{N}]");

  private final List<String> names;
  private final List<String> keys;
  private final Set<String> problems = new LinkedHashSet<>();
  private final Set<Integer> boundIndexes = new HashSet<>();
  private final Set<Integer> requiredIndexes = new HashSet<>();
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
    boundIndexes.add(index);
    if (!value.endsWith("?")) {
      requiredIndexes.add(index);
    }
    lastColumnBound |= index == names.size() - 1;
    return new Cell(name, index, "");
  }

  /** Refuses an id of constants with a column's name, which all rows would share. */
  void requireColumn(String setting, List<String> parts) {
    if (parts.stream().noneMatch(part -> part.startsWith("$"))) {
      parts.stream()
          .filter(part -> keys.contains(toKey(part)))
          .forEach(part ->
              problems.add("the constant %s '%s' instead of $%2$s".formatted(setting, part)));
    }
  }

  /** Returns each number that, put in place of {@code #}, makes {@code value} name a column. */
  List<String> listNumbers(String value) {
    int start = toKey(value.substring(0, value.indexOf('#'))).length();
    return keys.stream()
        .filter(key -> key.length() > start)
        .flatMap(key ->
            IntStream.rangeClosed(start + 1, Math.min(key.length(), start + NUMBER_LENGTH_MAX))
                .mapToObj(end -> key.substring(start, end))
                .filter(number ->
                    number.matches("[0-9]+") && key.equals(toKey(value.replace("#", number)))))
        .distinct()
        .sorted(Comparator.comparingInt(Integer::parseInt))
        .toList();
  }

  /**
   * Whether this layout, although it may lack some columns, explains the file better than {@code
   * other}, which lacks none. That one would leave the further columns unread.
   */
  boolean fitsBetter(Header other) {
    return Sets.difference(requiredIndexes, other.boundIndexes).size() > problems.size()
        && (!problems.isEmpty() || boundIndexes.size() > other.boundIndexes.size());
  }

  int getColumnCount() {
    return names.size();
  }

  boolean isLastColumnBound() {
    return lastColumnBound;
  }

  int getBoundCount() {
    return boundIndexes.size();
  }

  /** Returns how many of this header's names are among {@code fields}. */
  long countNames(List<String> fields) {
    return fields.stream()
        .map(Header::toKey)
        .filter(key -> !key.isEmpty() && keys.contains(key))
        .distinct()
        .count();
  }

  int getMatchCount() {
    return matchCount;
  }

  /** Returns why the values bound so far do not fit this header. */
  Set<String> getProblems() {
    return problems;
  }

  static String toKey(String name) {
    return IGNORED.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
