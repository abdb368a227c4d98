package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Coding;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.model.UnknownRecords;
import com.cireda.ledger.core.terminology.Terminology;
import com.cireda.ledger.core.terminology.Vocabulary;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One-line test charts. Items are separated by semicolons, and are either a member attribute
 * ({@code born=}, {@code died=}, {@code behind=}, {@code cited=}) or a fact: {@code RECORD TYPE
 * SYSTEM:CODE TIME [OPTION]...}. A time is a number of days before {@link #NOW}, or a partial date
 * after an at sign.
 */
public final class FactNotation {
  public static final long DAY = TimeFilters.DAY_MICROS;
  public static final long NOW = Instant.parse("2027-01-07T12:00:00Z").getEpochSecond() * 1_000_000;
  public static final RuleBundle BUNDLED =
      RuleBundles.compile(RuleBundles.readBundledSource())
          .withVocabulary(
              new Vocabulary(Terminology.decode(Terminology.readBundledTable()), Map.of()));

  private static final Map<String, String> SYSTEMS =
      Map.of(
          "rx", "http://www.nlm.nih.gov/research/umls/rxnorm",
          "ndc", "http://hl7.org/fhir/sid/ndc",
          "loinc", "http://loinc.org",
          "sct", "http://snomed.info/sct",
          "icd", "http://hl7.org/fhir/sid/icd-10-cm",
          "cpt", "http://www.ama-assn.org/go/cpt",
          "act", "http://terminology.hl7.org/CodeSystem/v3-ActCode");
  private static final Map<String, String> TYPE_ALIASES =
      Map.of(
          "fill",
          "medication_dispense",
          "order",
          "medication_order",
          "statement",
          "medication_statement");

  private FactNotation() {}

  static RuleInput parseInput(String chart) {
    var demographics = Demographics.newBuilder().setBirthDate("1966-06-15");
    var facts = new ArrayList<Fact>();
    Set<Source.Kind> behindKinds = EnumSet.noneOf(Source.Kind.class);
    var citedIds = new ArrayList<String>();
    for (String item : chart.split("\\s*;\\s*", -1)) {
      String value = item.substring(item.indexOf('=') + 1);
      switch (item.substring(0, item.indexOf('=') + 1)) {
        case "born=" -> demographics.setBirthDate(value);
        case "died=" -> demographics.setDeceasedAt(parseTime(value));
        case "behind=" -> behindKinds.add(Source.Kind.valueOf(value.toUpperCase(Locale.ROOT)));
        case "cited=" -> citedIds.add(value);
        default -> facts.add(parseFact(item));
      }
    }
    List<Fact> cited =
        facts.stream().filter(fact -> citedIds.contains(fact.getRecordId())).toList();
    return new RuleInput(demographics.build(), facts, NOW, behindKinds, _ -> cited);
  }

  public static Fact parseFact(String text) {
    String[] words = text.split(" +", -1);
    Coding coding = parseCoding(words[2]);
    var fact =
        Fact.newBuilder()
            .setSourceId("source")
            .setPatientId("patient")
            .setRecordId(words[0])
            .setType(
                Fact.Type.valueOf(
                    TYPE_ALIASES.getOrDefault(words[1], words[1]).toUpperCase(Locale.ROOT)))
            .setSystem(coding.getSystem())
            .setCode(coding.getCode())
            .setValidFrom(parseTime(words[3]))
            .setValidFromDate(words[3].startsWith("@") ? words[3].substring(1) : "")
            .setSystemTime(NOW);
    Stream.of(words).skip(4).forEach(option -> applyOption(fact, option));
    return fact.build();
  }

  /**
   * Formats an outcome as {@code SEVERITY +SUPPORTING -CONTRADICTING}, or as its kind, then {@code
   * ?UNKNOWN}.
   */
  public static String formatOutcome(RuleOutcome outcome) {
    String conclusion =
        switch (outcome) {
          case RuleOutcome.Clear _ -> "clear";
          case RuleOutcome.Unknown(boolean indeterminate, _) ->
              indeterminate ? "indeterminate" : "unknown";
          case RuleOutcome.Fires fires ->
              fires.severity().name().toLowerCase(Locale.ROOT)
                  + (fires.indeterminate() ? "?" : "")
                  + formatRecords(" +", fires.supporting())
                  + formatRecords(" -", fires.contradicting());
        };
    return conclusion
        + formatRecords(
            " ?", outcome.unknownRecords().stream().map(UnknownRecords.Item::getFact).toList());
  }

  static RuleOutcome evaluateRule(RuleBundle bundle, String ruleId, RuleInput input) {
    int index = bundle.getRules().stream().map(Rule::id).toList().indexOf(ruleId);
    return bundle.evaluate(input).outcomes().get(index);
  }

  private static Coding parseCoding(String text) {
    String system = text.substring(0, text.lastIndexOf(':'));
    return Coding.newBuilder()
        .setSystem(SYSTEMS.getOrDefault(system, system))
        .setCode(text.substring(system.length() + 1))
        .build();
  }

  private static String formatRecords(String prefix, List<Fact> facts) {
    return facts.stream().map(fact -> prefix + fact.getRecordId()).collect(Collectors.joining());
  }

  private static void applyOption(Fact.Builder fact, String option) {
    String[] parts = option.split("=", 2);
    switch (parts[0]) {
      case "negated" -> fact.setNegated(true);
      case "also" -> fact.addOtherCodings(parseCoding(parts[1]));
      case "quarantined" ->
          fact.setQuarantineId("item")
              .addPossibleTypes(fact.getType())
              .clearType()
              .clearValidFrom();
      case "display" -> fact.setDisplay(parts[1].replace('_', ' '));
      case "revision" -> fact.setRevision(Long.parseLong(parts[1]));
      case "retracted" ->
          fact.setStatus(Fact.Status.RETRACTED).clearType().clearSystem().clearCode();
      case "supply" -> fact.setDaysSupply(Integer.parseInt(parts[1]));
      case "source" -> fact.setSourceId(parts[1]);
      case "arrived" -> fact.setSystemTime(parseTime(parts[1]));
      case "unit" -> fact.setUnit(parts[1]);
      case "text" -> fact.setValueText(parts[1]);
      case "author" -> fact.setAuthor(parts[1]).getOriginBuilder();
      case "recorded" -> fact.getOriginBuilder().setOccurredAt(parseTime(parts[1]));
      case "qualifier" -> fact.addQualifiers(parts[1]);
      case "value" ->
          fact.setComparator(parts[1].replaceAll("[0-9.]", ""))
              .setValue(Double.parseDouble(parts[1].replaceAll("[<>=]", "")));
      case "to" -> {
        if (parts[1].startsWith("@")) {
          String date = parts[1].substring(1);
          fact.setValidToDate(date)
              .setValidTo((DateBound.NARROWEST.resolveStart(date).toEpochDay() + 1) * DAY);
        } else {
          fact.setValidTo(parseTime(parts[1]));
        }
      }
      default -> throw new IllegalArgumentException("unknown option " + option);
    }
  }

  private static long parseTime(String time) {
    if (time.startsWith("@")) {
      LocalDate date = LocalDate.parse((time + "-01-01").substring(1, 11));
      return date.atStartOfDay().toEpochSecond(ZoneOffset.UTC) * 1_000_000;
    }
    return NOW - Math.round(Double.parseDouble(time) * DAY);
  }
}
