package com.cireda.ledger.engine.patient;

import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Member;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Spells the letters that have no decomposition, such as ł and ø, as senders without them do. The
 * plain name is stored, so that the answers of earlier releases do not depend on it.
 */
public final class PlainNames {
  private static final Map<String, String> PLAIN_LETTERS =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split("ł=l ø=o đ=d ð=d ħ=h ı=i ŧ=t ß=ss æ=ae œ=oe þ=th");
  private static final Pattern LETTER = Pattern.compile(String.join("|", PLAIN_LETTERS.keySet()));

  private PlainNames() {}

  /** Returns {@code name} in lower case and plain letters, unless it has none to replace. */
  public static Optional<String> findPlainName(String name) {
    if (CharMatcher.ascii().matchesAllOf(name)) {
      return Optional.empty();
    }
    String decomposed = Normalizer.normalize(name.toLowerCase(Locale.ROOT), Normalizer.Form.NFD);
    return Optional.of(
            LETTER.matcher(decomposed).replaceAll(letter -> PLAIN_LETTERS.get(letter.group())))
        .filter(plain -> !plain.equals(decomposed));
  }

  /** Returns {@code member} with the plain form of its present name. */
  public static Member updateMember(Member member) {
    String plainName = findPlainName(member.getDemographics().getName()).orElse("");
    return plainName.equals(member.getPlainName())
        ? member
        : member.toBuilder().setPlainName(plainName).build();
  }

  /** Lists the member's demographics, and then those with its plain name if it has one. */
  public static List<Demographics> listSpellings(Member member) {
    Demographics own = member.getDemographics();
    return member.getPlainName().isEmpty()
        ? List.of(own)
        : List.of(own, own.toBuilder().setName(member.getPlainName()).build());
  }
}
