package com.cireda.ledger.engine.patient.matching;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/**
 * Common given names and their nicknames. The table is part of {@link MatchPolicy#LATEST_VERSION}.
 */
final class GivenNames {
  private static final ImmutableSetMultimap<String, String> FORMAL_NAMES = readFormalNames();

  /** The listed names that are also frequent family names, some of which are written first. */
  private static final Set<String> FAMILY_NAMES =
      Set.of(
          "allen", "henry", "james", "jordan", "joseph", "kim", "lee", "lewis", "martin", "nelson",
          "paul", "ray", "russell", "ryan", "scott", "stewart", "thomas");

  private GivenNames() {}

  static boolean isRarelyFamilyName(String word) {
    return isListed(word) && !FAMILY_NAMES.contains(word);
  }

  static boolean isListed(String word) {
    return FORMAL_NAMES.containsKey(word);
  }

  /** Returns the names for which {@code word} may stand, including itself if it is formal. */
  static Set<String> getFormalNames(String word) {
    return FORMAL_NAMES.get(word);
  }

  /** Returns whether one is a nickname or another spelling of the other. */
  static boolean areEquivalent(String first, String second) {
    boolean isShortForm = FORMAL_NAMES.containsEntry(first, second);
    boolean isLongForm = FORMAL_NAMES.containsEntry(second, first);
    // Nancy may stand for Ann, but is more often a name of its own.
    if (FORMAL_NAMES.containsEntry(first, first) && FORMAL_NAMES.containsEntry(second, second)) {
      return isShortForm && isLongForm;
    }
    return isShortForm || isLongForm;
  }

  private static ImmutableSetMultimap<String, String> readFormalNames() {
    var formalNames = ImmutableSetMultimap.<String, String>builder();
    try {
      for (String line :
          Resources.readLines(Resources.getResource(GivenNames.class, "given-names.txt"), UTF_8)) {
        if (!line.startsWith("#")) {
          List<String> names = Splitter.on(' ').splitToList(line);
          names.forEach(name -> formalNames.put(name, names.getFirst()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return formalNames.build();
  }
}
