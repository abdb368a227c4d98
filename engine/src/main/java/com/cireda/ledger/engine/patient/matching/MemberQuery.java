package com.cireda.ledger.engine.patient.matching;

import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.PlainNames;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A search for members. Each of {@code words} must start a word of the name, and {@code birthDate}
 * must start the birth date. Without a full date, only the last word may be incomplete.
 */
public record MemberQuery(List<String> words, String birthDate) {
  public static MemberQuery of(String name, String birthDate) {
    return new MemberQuery(PersonName.parse(name).words(), birthDate);
  }

  /** Returns the query with its words in plain letters. */
  public MemberQuery toPlainQuery() {
    return new MemberQuery(
        words.stream().map(word -> PlainNames.findPlainName(word).orElse(word)).toList(),
        birthDate);
  }

  public static List<String> listIndexKeys(Member member) {
    return PlainNames.listSpellings(member).stream()
        .flatMap(spelling -> listIndexKeys(spelling).stream())
        .toList();
  }

  /** A member is also indexed without a name, so that the birth date alone finds it. */
  private static List<String> listIndexKeys(Demographics demographics) {
    String date = demographics.getBirthDate();
    var stated = new Person(PersonName.parse(demographics.getName()), date, "", List.of(), false);
    var keys = new ArrayList<>(BlockingKeys.listKeys(stated));
    if (date.length() == DateAgreement.DATE_LENGTH && stated.name().listFullWords().isEmpty()) {
      keys.add(BlockingKeys.formatDatePrefix(date));
    }
    return keys;
  }

  /** Returns the starts of the index keys of all results, or none if the query is too wide. */
  public List<String> listKeyPrefixes() {
    if (birthDate.length() == DateAgreement.DATE_LENGTH) {
      return List.of(BlockingKeys.formatDatePrefix(birthDate));
    }
    List<String> fullWords = new PersonName(words, "").listFullWords();
    if (fullWords.size() < 2) {
      return fullWords.stream().map(BlockingKeys::formatNamePrefix).toList();
    }
    return List.of(
        BlockingKeys.formatNamePrefix(fullWords.getLast(), fullWords.getFirst()),
        BlockingKeys.formatNamePrefix(fullWords.getFirst(), fullWords.getLast()));
  }

  /**
   * Adds the starts of the keys in which the incomplete last word comes first, given the {@code
   * completions} of a word.
   */
  public List<String> listKeyPrefixes(Function<String, List<String>> completions) {
    List<String> fullWords = new PersonName(words, "").listFullWords();
    return birthDate.length() == DateAgreement.DATE_LENGTH || fullWords.size() < 2
        ? listKeyPrefixes()
        : Stream.concat(
                listKeyPrefixes().stream(),
                completions.apply(fullWords.getLast()).stream()
                    .map(word -> BlockingKeys.formatNamePrefix(word, fullWords.getFirst())))
            .distinct()
            .toList();
  }

  public boolean matchesMember(Member member) {
    return PlainNames.listSpellings(member).stream().anyMatch(this::matchesSpelling);
  }

  private boolean matchesSpelling(Demographics demographics) {
    if (!demographics.getBirthDate().startsWith(birthDate)) {
      return false;
    }
    List<String> nameWords = DemographicMatch.listWords(demographics.getName());
    return words.stream()
        .allMatch(word -> nameWords.stream().anyMatch(nameWord -> nameWord.startsWith(word)));
  }
}
