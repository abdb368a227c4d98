package com.cireda.ledger.feeds;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Selects the codes by which a source marks a record as confidential. */
public final class SecurityLabels {
  /** HL7's confidentiality code for a restricted record. */
  public static final String RESTRICTED = "R";

  /** HL7's levels up to "normal", its "usual control" and "opt in", and the ways to say no. */
  private static final Pattern UNRESTRICTED =
      Pattern.compile("(?i)|[ULMN0]|OI|no|none|false|normal|unrestricted|null|n/a");

  private static final Pattern AFFIRMATION = Pattern.compile("(?i)[Y1]|yes|true");

  private static final CharMatcher SPACES =
      CharMatcher.whitespace().or(CharMatcher.javaIsoControl());

  private SecurityLabels() {}

  public static boolean isRestriction(String code) {
    return !UNRESTRICTED.matcher(code).matches();
  }

  /** Returns the labels among {@code values}, sorted. A plain yes is {@link #RESTRICTED}. */
  public static List<String> selectLabels(Stream<String> values) {
    return values
        .map(value -> SPACES.trimAndCollapseFrom(value, ' '))
        .filter(SecurityLabels::isRestriction)
        .map(value -> AFFIRMATION.matcher(value).matches() ? RESTRICTED : value)
        .distinct()
        .sorted()
        .toList();
  }
}
