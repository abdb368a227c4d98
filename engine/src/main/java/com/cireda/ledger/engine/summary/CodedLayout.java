package com.cireda.ledger.engine.summary;

import static com.cireda.ledger.engine.summary.ChartKeys.appendText;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.FactMeaning;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.summary.Placement.Role;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads every coding of a fact through the rules' terminology. A code may be local or generic, so
 * the texts also tell facts apart, unless the rules know the subject. {@link ChartPruner} must
 * distinguish all that a key has.
 */
record CodedLayout(RuleBundle rules, int engineVersion) implements ChartLayout {
  /** Model-selected LOINC codes. Stored packages depend on them, so a change takes a version. */
  private static final Set<String> VITAL_SIGN_CODES =
      Set.of(
          "85353-1", "85354-9", "55284-4", "8480-6", "8462-4", "8478-0", "8867-4", "8889-8",
          "9279-1", "59408-5", "8310-5", "8331-1", "29463-7", "3141-9", "3142-7", "8350-1",
          "8351-9", "8302-2", "8306-3", "9843-4", "39156-5", "72514-3");

  private static final Pattern NUMBER = Pattern.compile("\\d{1,4}");
  private static final Pattern CLAIM_PROCEDURE_ID =
      Pattern.compile("(.*\\^)?(Claim|ExplanationOfBenefit)/[^/]*/procedure/\\d+.*");
  private static final int POSITION_NUMBER_COUNT = 3;

  @Override
  public @Nullable Placement placeFact(Fact fact, long asOf) {
    ChartSection section = Placement.findSectionOfType(fact.getType());
    if (section == null) {
      return null;
    }
    // Most of a long chart has expired, and needs no terminology unless it may be an allergy.
    Placement ofType = Placement.placeFact(fact, section, asOf, engineVersion);
    ChartSection coded =
        switch (section) {
          case CONDITIONS -> findDiagnosisSection(fact, /* hasExpired= */ ofType == null);
          case RESULTS, VITALS -> ofType == null ? null : findMeasurementSection(fact, section);
          case MEDICATIONS, ALLERGIES -> section;
        };
    if (coded == section) {
      return ofType;
    }
    return coded == null ? null : Placement.placeFact(fact, coded, asOf, engineVersion);
  }

  /** A reader takes the type from the message, so an ADT's potassium arrives as a vital sign. */
  private ChartSection findMeasurementSection(Fact fact, ChartSection sectionOfType) {
    if (isVitalSign(fact)) {
      return ChartSection.VITALS;
    }
    boolean isResult =
        sectionOfType == ChartSection.RESULTS
            || (fact.getAuthor().isEmpty() && rules.describeFact(fact).isListed());
    return isResult ? ChartSection.RESULTS : ChartSection.VITALS;
  }

  private @Nullable ChartSection findDiagnosisSection(Fact fact, boolean hasExpired) {
    if (fact.getType() == Fact.Type.CLAIM
        && EngineFeature.RESOURCE_PARTS.isEnabledIn(engineVersion)
        && fact.getRecordId().contains("/procedure/")
        && CLAIM_PROCEDURE_ID.matcher(fact.getRecordId()).matches()) {
      return null;
    }
    List<Code> codes = listCodes(fact);
    FactMeaning meaning = rules.describeFact(fact);
    if (meaning.isAllergy() || codes.stream().anyMatch(CodedLayout::isAllergyStatus)) {
      return ChartSection.ALLERGIES;
    }
    if (hasExpired) {
      return null;
    }
    boolean isDiagnosis =
        fact.getType() == Fact.Type.CONDITION
            || (codes.stream()
                    .noneMatch(code -> code.system().equals(Code.CPT) || code.isUnrelatedService())
                && (meaning.mayBeDiagnosis() || codes.stream().anyMatch(CodedLayout::isDiagnosis)));
    return isDiagnosis ? ChartSection.CONDITIONS : null;
  }

  /** The codes of ICD-10-PCS, which has the same system, mostly start with a digit. */
  static boolean isDiagnosis(Code code) {
    return code.system().equals(Code.ICD_10) && code.code().compareTo("A") >= 0;
  }

  static boolean isAllergyStatus(Code code) {
    return code.system().equals(Code.ICD_10) && code.code().startsWith("Z88");
  }

  private boolean isVitalSign(Fact fact) {
    return listCodes(fact).stream()
        .anyMatch(
            code -> code.system().equals(Code.LOINC) && VITAL_SIGN_CODES.contains(code.code()));
  }

  @Override
  public List<Fact.Type> listPossibleTypes(ChartSection section) {
    return switch (section) {
      case ALLERGIES -> List.of(Fact.Type.ALLERGY, Fact.Type.CONDITION, Fact.Type.CLAIM);
      case VITALS -> List.of(Fact.Type.VITAL, Fact.Type.LAB);
      case MEDICATIONS, CONDITIONS, RESULTS -> section.listFactTypes();
    };
  }

  @Override
  public GroupKey createGroupKey(Fact fact, ChartSection section) {
    String ingredients = ChartKeys.formatIngredients(fact, section, rules);
    if (!ingredients.isEmpty()) {
      return GroupKey.of(ingredients, "");
    }
    List<Code> codes = listCodes(fact);
    Code code =
        codes.stream()
            .filter(other -> Code.isStandardSystem(other.system()))
            .findFirst()
            .orElse(codes.getFirst());
    var key = new StringBuilder(96);
    appendText(key, code.system());
    appendText(key, code.code());
    boolean isLocal = !Code.isStandardSystem(code.system());
    if (isLocal && (section == ChartSection.RESULTS || section == ChartSection.VITALS)) {
      appendText(key, fact.getSourceId());
    }
    var names = new StringBuilder();
    if (Code.isPlaceholder(fact.getCode()) || code.isPlaceholder()) {
      appendText(key, fact.getDisplay().toLowerCase(Locale.ROOT));
    }
    if (section == ChartSection.ALLERGIES
        && !isAllergyStatus(code)
        && !rules.describeFact(fact).isListed()) {
      appendNames(names, fact);
    } else if (isLocal) {
      appendText(names, fact.getDisplay().toLowerCase(Locale.ROOT));
    }
    return GroupKey.of(key.toString(), names.toString());
  }

  @Override
  public long hashSeries(Fact fact, Role role, boolean isFuture) {
    var key = new StringBuilder(128).append(role.name()).append(isFuture);
    if (role == Role.MEASUREMENT) {
      key.append(ValueKind.of(fact));
      if (!isVitalSign(fact) && !rules.describeFact(fact).isListed()) {
        appendNames(key, fact);
      }
    } else if (role != Role.EXPIRED_FILL) {
      appendNames(key, fact);
      appendText(key, fact.getSystem());
      appendText(key, fact.hasValue() ? fact.getComparator() + fact.getValue() : "");
      appendText(key, fact.getUnit());
      appendText(key, fact.getDetails());
      ChartKeys.appendStatement(key, fact);
    }
    return ChartKeys.hashKey(key.toString());
  }

  /**
   * The parts of one report share their record id up to its last slash. Their sub-ids and line
   * numbers follow it. The components of a FHIR Observation have their numbers after its whole id.
   */
  @Override
  public long computePosition(Fact fact) {
    String recordId = fact.getRecordId();
    int partStart = recordId.lastIndexOf('/') + 1;
    if (recordId.startsWith("Observation/", partStart - "Observation/".length())
        && EngineFeature.RESOURCE_PARTS.isEnabledIn(engineVersion)) {
      int componentStart = recordId.indexOf('#', partStart);
      partStart = componentStart < 0 ? recordId.length() : componentStart;
    }
    long position = recordId.substring(0, partStart).hashCode();
    Matcher numbers = NUMBER.matcher(recordId.substring(partStart));
    for (int index = 0; index < POSITION_NUMBER_COUNT; index++) {
      position = (position << 14) + (numbers.find() ? Integer.parseInt(numbers.group()) : 0);
    }
    return position;
  }

  private static void appendNames(StringBuilder key, Fact fact) {
    appendText(key, fact.getDisplay().toLowerCase(Locale.ROOT));
    key.append(' ').append(fact.getOtherCodingsCount());
    if (fact.getOtherCodingsCount() > 0) {
      fact.getOtherCodingsList().stream()
          .map(other ->
              String.join(
                  "\0",
                  other.getSystem(),
                  other.getCode(),
                  other.getDisplay().toLowerCase(Locale.ROOT)))
          .sorted()
          .forEach(coding -> appendText(key, coding));
    }
  }

  private List<Code> listCodes(Fact fact) {
    var codes = new ArrayList<Code>(1 + fact.getOtherCodingsCount());
    codes.add(translateCode(fact, fact.getSystem(), fact.getCode()));
    for (Coding other : fact.getOtherCodingsList()) {
      codes.add(translateCode(fact, other.getSystem(), other.getCode()));
    }
    return codes;
  }

  /** An ignored code still names its own subject, and the dots of a local code are significant. */
  private Code translateCode(Fact fact, String system, String text) {
    Code code = rules.getVocabulary().translateCode(fact, system, text);
    if (code.equals(LocalCodes.IGNORED)) {
      code = Code.normalize(system, text);
    }
    return Code.isStandardSystem(code.system())
        ? code
        : new Code(Code.normalizeSystem(system), text.strip());
  }
}
