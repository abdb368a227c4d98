package com.cireda.ledger.feeds;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Reads a laboratory's comments. Hemolysis argues against a high potassium, so only a clause that
 * consists of an affirmation counts. A denial, a general warning or an unknown wording does not.
 * The word lists are model-selected.
 */
public final class Hemolysis {
  private static final String TERM = "ha?emoly(?:[sz]ed|sis)";
  private static final String SUBJECT = "the|this|specimen|sample|serum|plasma|blood|tube";

  private static final String AFFIRMING_WORD =
      SUBJECT
          + "|a|note|comment|warning|is|was|appears|appeared|has|shows|showed|with|of|for|in"
          + "|received|trace|(?:slight|mild|moderate|gross|marked|severe|significant)(?:ly)?"
          + "|visibl[ey]|very|present|detected|noted|observed|seen|pos|positive|y|yes|[1-4]?\\++";

  private static final String DENYING_WORD =
      "no|not|non|none|nil|neg|negative|absent|without|free|0";

  /** A line break within a sentence. */
  private static final Pattern LINE_WRAP =
      Pattern.compile("\\n(?=\\p{Ll})|(?i)(?<=\\b(?:by|of|to|for|with|and|or))\\n");

  /** One predicate covers all items of such a list, as in "no lipemia, icterus or hemolysis". */
  private static final Pattern INTERFERENCE_LIST =
      Pattern.compile(
          "(?:\\b%2$s%3$s){0,4}(%1$s)(?:%3$s%2$s\\b){0,4}"
              .formatted(
                  TERM,
                  "(?:icter|lipa?emi|clot|turbid)\\w{0,5}",
                  " ?(?:,? ?\\b(?:and|or)\\b|[,/]) ?"));

  private static final Pattern SENTENCE_END = Pattern.compile("[.;!]");
  private static final Pattern CLAUSE_END =
      Pattern.compile(
          "[,:=(\\[\\n]| --? (?=\\w)|(?<=\\w)(?<!non)--?(?=\\w)|\\b(?:and|but|so|which)\\b");
  private static final Pattern WORD_END = Pattern.compile("[\\s)\\]*]+");

  private static final Pattern TERM_WORD = Pattern.compile(TERM);
  private static final Pattern AFFIRMATION_WORD = Pattern.compile(TERM + "|" + AFFIRMING_WORD);
  private static final Pattern SUBJECT_WORD = Pattern.compile(SUBJECT);
  private static final Pattern DENIAL_WORD = Pattern.compile(DENYING_WORD);
  private static final Pattern CONDITION_WORD = Pattern.compile("if|when|whether|unless|criteria");

  /** The words of a clause that answers the one before it, as in "hemolyzed: not detected". */
  private static final Pattern ANSWER_WORD =
      Pattern.compile(
          AFFIRMING_WORD + "|" + DENYING_WORD + "|n|n/?a|false|unknown|pending|normal|ok|[-+/]+");

  private Hemolysis() {}

  /** {@code lines} are the consecutive comments on one result or order. */
  public static boolean isReported(List<String> lines) {
    if (lines.stream().noneMatch(line -> TERM_WORD.matcher(line.toLowerCase(Locale.ROOT)).find())) {
      return false;
    }
    String text =
        String.join("\n", lines).strip().replaceAll("\\h+", " ").replaceAll(" ?\\R\\s*", "\n");
    text = LINE_WRAP.matcher(text).replaceAll(" ").toLowerCase(Locale.ROOT);
    return SENTENCE_END
        .splitAsStream(INTERFERENCE_LIST.matcher(text).replaceAll("$1"))
        .anyMatch(Hemolysis::hasAffirmation);
  }

  private static boolean hasAffirmation(String sentence) {
    List<List<String>> clauses =
        CLAUSE_END
            .splitAsStream(sentence)
            .map(clause -> WORD_END.splitAsStream(clause).filter(word -> !word.isEmpty()).toList())
            .filter(words -> !words.isEmpty())
            .toList();
    boolean followsDenial = false;
    for (int index = 0; index < clauses.size(); index++) {
      List<String> clause = clauses.get(index);
      if (hasMatch(clause, CONDITION_WORD)) {
        return false;
      }
      if (hasMatch(clause, TERM_WORD) && hasOnlyMatches(clause, AFFIRMATION_WORD)) {
        List<String> next = index + 1 < clauses.size() ? clauses.get(index + 1) : List.of();
        boolean isConfirmed = !next.isEmpty() && hasOnlyMatches(next, AFFIRMATION_WORD);
        boolean isRefuted = !next.isEmpty() && !isConfirmed && hasOnlyMatches(next, ANSWER_WORD);
        // The noun alone is a label or an item of a list, unless it is the whole sentence.
        boolean isBareNoun = clause.size() == 1 && clause.getFirst().endsWith("sis");
        boolean isAsserted =
            isBareNoun
                ? clauses.size() == 1 && !sentence.contains(":")
                : !isRefuted
                    && (!followsDenial || SUBJECT_WORD.matcher(clause.getFirst()).matches());
        if (isConfirmed || isAsserted) {
          return true;
        }
      }
      followsDenial |= hasMatch(clause, DENIAL_WORD);
    }
    return false;
  }

  private static boolean hasMatch(List<String> words, Pattern pattern) {
    return words.stream().anyMatch(pattern.asMatchPredicate());
  }

  private static boolean hasOnlyMatches(List<String> words, Pattern pattern) {
    return words.stream().allMatch(pattern.asMatchPredicate());
  }
}
