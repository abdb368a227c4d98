package com.cireda.ledger.feeds;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reads a laboratory's comments. Hemolysis argues against a high potassium, so only a clause that
 * consists of an affirmation counts. A denial, a general warning or an unknown wording does not.
 */
public final class Hemolysis {
  private static final Pattern SENTENCE_END = Pattern.compile("[.;!]|\\R");
  private static final Pattern CLAUSE_END =
      Pattern.compile(",|\\s-+\\s|\\b(?:and|but|so|which)\\b");
  private static final Pattern WORD_END = Pattern.compile("[\\s:=()*/\\[\\]-]+");
  private static final Pattern TERM = Pattern.compile("ha?emoly(?:[sz]ed|sis)");

  /** Covers its whole sentence, as in "no lipemia, icterus, hemolysis" or "hemolysis - none". */
  private static final Pattern DENIAL =
      Pattern.compile("\\b(?:no|not|non|none|nil|neg|negative|absent|without|free|if|0)\\b");

  /** Model-selected: the words that may accompany the term in an affirmation. */
  private static final Set<String> AFFIRMING_WORDS =
      Set.of(
          """
          the this a specimen sample serum plasma blood tube note comment warning is was appears \
          appeared has shows showed with of for in received slight slightly mild mildly moderate \
          moderately gross grossly marked markedly severe severely significant significantly \
          visible visibly very present detected noted observed seen positive yes + 1+ 2+ 3+ 4+\
          """
              .split(" "));

  private Hemolysis() {}

  public static boolean isReported(String comment) {
    String text = comment.toLowerCase(Locale.ROOT);
    return TERM.matcher(text).find()
        && SENTENCE_END.splitAsStream(text).anyMatch(Hemolysis::hasAffirmation);
  }

  /** Whether a denial in the unfinished last sentence of {@code line} may cover the next line. */
  public static boolean endsWithDenial(String line) {
    String[] sentences = SENTENCE_END.split(line.toLowerCase(Locale.ROOT), -1);
    return DENIAL.matcher(sentences[sentences.length - 1]).find();
  }

  private static boolean hasAffirmation(String sentence) {
    return !DENIAL.matcher(sentence).find()
        && CLAUSE_END.splitAsStream(sentence).anyMatch(Hemolysis::isAffirmation);
  }

  private static boolean isAffirmation(String clause) {
    return TERM.matcher(clause).find()
        && WORD_END
            .splitAsStream(clause)
            .allMatch(word ->
                word.isEmpty() || AFFIRMING_WORDS.contains(word) || TERM.matcher(word).matches());
  }
}
