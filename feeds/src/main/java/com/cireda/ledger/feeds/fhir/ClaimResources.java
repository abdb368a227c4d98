package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.fhir.ResourceFacts.getTime;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.fhir.ResourceFacts.Stage;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.Base;
import org.hl7.fhir.r4.model.BaseDateTimeType;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.ExplanationOfBenefit;
import org.hl7.fhir.r4.model.Identifier;
import org.hl7.fhir.r4.model.Period;
import org.hl7.fhir.r4.model.Quantity;
import org.hl7.fhir.r4.model.Reference;
import org.hl7.fhir.r4.model.Resource;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Translates Claim and ExplanationOfBenefit, which share element names but no Java type. */
final class ClaimResources {
  private static final int ALIAS_COUNT_MAX = 16;
  private static final String UUID_PREFIX = "urn:uuid:";

  private static final String SUPPLY_EXTENSION_URL =
      "https://bluebutton.cms.gov/resources/variables/days_suply_num";
  private static final Pattern SUPPLY_TEXT =
      Pattern.compile("\\s*(\\d+(?:\\.\\d+)?)\\s*(\\S+)?\\s*");

  /**
   * A part of a claim that states a fact.
   *
   * @param path the diagnosis, procedure or item, and then its detail and subDetail, if it is one
   */
  private record Line(String element, String suffix, CodeableConcept concept, List<Base> path) {}

  private ClaimResources() {}

  static void translateClaim(Resource claim, Translation translation) {
    var facts =
        new ResourceFacts(
            claim,
            findChild(claim, "patient") instanceof Reference patient ? patient : new Reference(),
            translation);
    String status = ResourceFacts.requireStatus(findCode(claim, "status"));
    String use = Objects.requireNonNullElse(findCode(claim, "use"), "claim");
    if (status.equals("draft") || !use.equals("claim")) {
      Observation.Relation relation = createRelation(claim, facts, false);
      facts.setRelation(relation);
      // The ledger retracts the other lines of an earlier version with the first.
      facts.addVersionWithoutFacts(status.equals("draft") ? status : use, List.of("/item/1"));
      retractEarlierVersions(facts, Stage.PROVISIONAL, relation);
      return;
    }
    boolean active =
        status.equals("active")
            && listChildren(claim, "related").stream()
                .noneMatch(related -> hasCode(related, "relationship", "replacedby"));
    boolean isPharmacy = hasCode(claim, "type", "pharmacy", "PDE");
    String outcome = findCode(claim, "outcome");
    if (active && isPharmacy && "queued".equals(outcome)) {
      throw new InvalidRecordException(
          "outcome queued does not say whether the drug was handed over");
    }
    boolean isRejected = "error".equals(outcome);
    Stage stage = active ? Stage.CURRENT : Stage.RETRACTED;
    long revision = facts.getRevision(stage);
    // A replacement that is entered in error or still queued has not replaced anything.
    Observation.Relation relation =
        createRelation(
            claim,
            facts,
            !isRejected && !"queued".equals(outcome) && !status.equals("entered-in-error"));
    facts.setRelation(relation);
    Type period = findChild(claim, "billablePeriod");
    Type firstService = findFirstService(claim);
    for (Line line : listLines(claim, isPharmacy)) {
      if (!active) {
        facts.addRetraction(line.suffix);
        continue;
      }
      // A denial disputes a service, but not the diagnoses. A pharmacy then hands over nothing.
      if (isRejected || (!line.element.equals("diagnosis") && isDenied(claim, line))) {
        addRefusal(facts, line.suffix);
        continue;
      }
      Coding coding =
          line.element.equals("procedure")
              ? facts.getCoding(line.concept).toProcedure(translation)
              : facts.getCoding(line.concept);
      if (line.element.equals("item")
          && coding.isLocal()
          && !(findChild(claim, "type") instanceof CodeableConcept type
              && type.getCodingFirstRep().getCode() != null)) {
        throw new InvalidRecordException(
            "type has no code, so an item with a local code may be a fill or a service");
      }
      boolean fill = line.element.equals("item") && isFill(coding, isPharmacy);
      if (fill && findChild(line.path.getLast(), "quantity") instanceof Quantity amount) {
        MedicationResources.requirePositive(amount);
      }
      Base root = line.path.getFirst();
      facts.setEarlierStart(findChild(root, "serviced[x]"), findChild(root, "date"), period);
      facts.addFact(
          coding
              .startObservation(
                  fill ? "medicationDispense" : "claim",
                  facts.patientId,
                  facts.recordId + line.suffix,
                  revision)
              .validFrom(
                  getTime(
                      "serviced[x] or billablePeriod",
                      ResourceFacts.getEventTime(findChild(root, "serviced[x]")),
                      findChild(root, "date"),
                      period,
                      firstService))
              .negated(line.path.stream().anyMatch(ClaimResources::hasExclusionModifier))
              .daysSupply(fill ? findDaysSupply(claim, root) : null)
              .tie(facts.createArrivalTie())
              .groupPrefix(facts.recordId + "/"));
    }
    if (hasCode(claim, "subType", "inpatient") || hasCode(claim, "type", "inpatient")) {
      if (active && isRejected) {
        addRefusal(facts, "/stay");
      } else if (active) {
        facts.addFact(
            ClinicalResources.addDisposition(
                    Coding.of(Coding.ACT_CODE, "IMP", null)
                        .startObservation(
                            "encounter", facts.patientId, facts.recordId + "/stay", revision),
                    findDischargeStatus(claim))
                .validFrom(getTime("billablePeriod", period))
                .validTo(ResourceFacts.findTime(ResourceFacts.getEnd(period)))
                .tie(facts.createArrivalTie())
                .groupPrefix(facts.recordId + "/"));
      } else {
        facts.addRetraction("/stay");
      }
    }
    retractEarlierVersions(facts, stage, relation);
  }

  private static List<Line> listLines(Resource claim, boolean isPharmacy) {
    var lines = new ArrayList<Line>();
    for (String element : List.of("diagnosis", "procedure", "item")) {
      List<Base> parts = listChildren(claim, element);
      for (int index = 0; index < parts.size(); index++) {
        Base part = parts.get(index);
        // A line that refers to a Condition or Procedure adds nothing to that resource.
        if (findChild(part, element.equals("item") ? "productOrService" : element + "[x]")
            instanceof CodeableConcept concept) {
          var line = new Line(element, "/" + element + "/" + (index + 1), concept, List.of(part));
          lines.add(line);
          addDetails(line, isPharmacy, lines);
        }
      }
    }
    return lines;
  }

  /**
   * Adds the services of a bundled item, and a pharmacy's ingredients. Other details are fees, or
   * doses that were administered.
   */
  private static void addDetails(Line parent, boolean isPharmacy, List<Line> lines) {
    String name = parent.path.size() == 1 ? "detail" : "subDetail";
    List<Base> details = listChildren(parent.path.getLast(), name);
    for (int index = 0; index < details.size(); index++) {
      Base detail = details.get(index);
      var line =
          new Line(
              parent.element,
              parent.suffix + "/" + name + "/" + (index + 1),
              findChild(detail, "productOrService") instanceof CodeableConcept concept
                  ? concept
                  : new CodeableConcept(),
              Stream.concat(parent.path.stream(), Stream.of(detail)).toList());
      if (line.concept.getCoding().stream()
          .filter(coding ->
              coding.getCode() != null && !ResourceFacts.hasCode(parent.concept, coding.getCode()))
          .map(
              coding -> Coding.of(Objects.toString(coding.getSystem(), ""), coding.getCode(), null))
          .anyMatch(coding ->
              coding.system().equals(Coding.CPT) || (isPharmacy && coding.isStandardDrug()))) {
        lines.add(line);
      }
      addDetails(line, isPharmacy, lines);
    }
  }

  private static boolean hasExclusionModifier(Base line) {
    return listChildren(line, "modifier").stream()
        .flatMap(modifier -> ResourceFacts.streamTexts((CodeableConcept) modifier))
        .anyMatch(Coding::isExclusionModifier);
  }

  /** Dates the lines without a time of their own, since {@code billablePeriod} is optional. */
  private static @Nullable Type findFirstService(Resource claim) {
    return listChildren(claim, "item").stream()
        .flatMap(item -> Stream.ofNullable(findChild(item, "serviced[x]")))
        .map(time -> time instanceof Period period ? period.getStartElement() : time)
        .filter(time -> time instanceof BaseDateTimeType date && date.hasValue())
        .min(Comparator.comparing(Type::primitiveValue))
        .orElse(null);
  }

  /** A later version may have fewer lines, and a replacement has another id. */
  private static void retractEarlierVersions(
      ResourceFacts facts, Stage stage, Observation.Relation relation) {
    List<String> priors = Objects.requireNonNullElse(relation.replaces(), List.of());
    if (stage == Stage.RETRACTED
        || facts.mayHaveEarlierVersion()
        || (facts.hasUnstatedRelation() && !priors.isEmpty())) {
      facts.addPrefixRetraction(relation.prefix(), facts.getRevision(stage));
    }
    String type = relation.prefix().substring(0, relation.prefix().indexOf('/') + 1);
    for (String prior : priors) {
      if (prior.startsWith(type)) {
        facts.addReplacement(prior, Objects.requireNonNull(relation.replacementRevision()));
      }
    }
  }

  /** Names the claim and, if it {@code replacesPrior}, its prior claims. */
  private static Observation.Relation createRelation(
      Resource claim, ResourceFacts facts, boolean replacesPrior) {
    String prefix = facts.recordId + "/";
    List<String> priors =
        listChildren(claim, "related").stream()
            .filter(related -> hasCode(related, "relationship", "prior", "replaces"))
            .flatMap(related ->
                Stream.concat(
                    streamAliases(findChild(related, "claim"), claim.fhirType()),
                    streamAliases(findChild(related, "reference"), claim.fhirType())))
            .filter(alias -> !alias.equals(prefix))
            .distinct()
            .toList();
    Stream<String> claimAliases = streamAliases(findChild(claim, "claim"), "Claim");
    if (claim instanceof ExplanationOfBenefit benefit && !benefit.hasClaim()) {
      // A payer that publishes no Claim refers to one by the id of its ExplanationOfBenefit.
      claimAliases = Stream.of("Claim/" + ResourceFacts.getId(claim) + "/");
    }
    List<String> aliases =
        Stream.concat(
                claimAliases,
                listChildren(claim, "identifier").stream()
                    .flatMap(identifier -> streamAliases(identifier, claim.fhirType())))
            .distinct()
            .limit(ALIAS_COUNT_MAX)
            .toList();
    if (priors.isEmpty()) {
      return new Observation.Relation("version", prefix, null, aliases, null, null, null, null);
    }
    // The versionIds of two resources have no order.
    long replacementRevision =
        facts.findUpdateTime() != null
            ? facts.getRevision(Stage.RETRACTED)
            : ResourceFacts.FINAL_REVISION;
    if (!replacesPrior) {
      return new Observation.Relation(
          "version", prefix, null, aliases, null, replacementRevision, null, priors);
    }
    return new Observation.Relation(
        "version",
        prefix,
        null,
        aliases,
        priors,
        replacementRevision,
        ResourceFacts.findTime(
            Stream.concat(
                    listChildren(claim, "item").stream()
                        .map(item -> findChild(item, "serviced[x]")),
                    Stream.of(findChild(claim, "billablePeriod")))
                .toArray(Type[]::new)),
        null);
  }

  /** Returns the names in an identifier or a reference, whose type is {@code defaultType}. */
  private static Stream<String> streamAliases(@Nullable Base element, String defaultType) {
    return switch (element) {
      case Identifier identifier when identifier.getValue() != null ->
          Stream.of(
              computeDigest(Objects.toString(identifier.getSystem(), ""))
                  + "|"
                  + computeDigest(identifier.getValue()));
      // The fullUrl of an entry of another import, which is often that resource's id.
      case Reference reference
          when Objects.toString(reference.getReference(), "").startsWith(UUID_PREFIX) ->
          Stream.of(
              defaultType + "/" + reference.getReference().substring(UUID_PREFIX.length()) + "/",
              computeDigest(UUID_PREFIX) + "|" + computeDigest(reference.getReference()));
      case Reference reference when reference.getReferenceElement().hasIdPart() ->
          Stream.of(
              Objects.requireNonNullElse(
                      reference.getReferenceElement().getResourceType(), defaultType)
                  + "/"
                  + reference.getReferenceElement().getIdPart()
                  + "/");
      case Reference reference -> streamAliases(reference.getIdentifier(), defaultType);
      case null, default -> Stream.empty();
    };
  }

  /** An identifier may be longer than an alias, or have characters that it may not have. */
  private static String computeDigest(String text) {
    return Hashing.murmur3_128().hashUnencodedChars(text).toString();
  }

  private static void addRefusal(ResourceFacts facts, String suffix) {
    facts.addFact(facts.startReversibleRetraction(suffix).groupPrefix(facts.recordId + "/"));
  }

  /** CARIN Blue Button's category is discharge-status, and FHIR's own is discharge. */
  private static @Nullable Type findDischargeStatus(Resource claim) {
    return listChildren(claim, "supportingInfo").stream()
        .filter(information -> hasCode(information, "category", "discharge-status", "discharge"))
        .flatMap(information -> Stream.ofNullable(findChild(information, "code")))
        .findFirst()
        .orElse(null);
  }

  /**
   * The codes are those of CARIN Blue Button, where a denial reason also explains a partial
   * payment.
   */
  private static boolean isDenied(Resource claim, Line line) {
    return listChildren(claim, "payment").stream()
            .anyMatch(payment -> hasCode(payment, "type", "denied"))
        || Stream.concat(Stream.of(claim), line.path.stream())
            .flatMap(parent -> listChildren(parent, "adjudication").stream())
            .anyMatch(adjudication -> hasCode(adjudication, "category", "rejectreason"));
  }

  /**
   * Outside a pharmacy, a drug code beside a service code describes a dose that was administered.
   */
  private static boolean isFill(Coding coding, boolean isPharmacy) {
    return isPharmacy
        ? !coding.system().equals(Coding.CPT) && !coding.system().equals(Coding.SNOMED)
        : coding.isStandardDrug()
            && coding.others().stream().noneMatch(other -> other.system().equals(Coding.CPT));
  }

  /** An item without informationSequence has the supply that no other item names. */
  private static @Nullable Integer findDaysSupply(Resource claim, Base item) {
    List<Base> supplies =
        listChildren(claim, "supportingInfo").stream()
            .filter(information -> hasCode(information, "category", "dayssupply"))
            .toList();
    List<Base> own = supplies.stream().filter(supply -> refersTo(item, supply)).toList();
    if (own.isEmpty()) {
      own =
          supplies.stream()
              .filter(supply ->
                  listChildren(claim, "item").stream().noneMatch(other -> refersTo(other, supply)))
              .toList();
    }
    List<Integer> dayCounts =
        own.stream()
            .flatMap(supply -> Stream.ofNullable(readDaysSupply(findChild(supply, "value[x]"))))
            .distinct()
            .toList();
    if (dayCounts.isEmpty() && findChild(item, "quantity") instanceof Quantity amount) {
      dayCounts =
          amount.getExtensionsByUrl(SUPPLY_EXTENSION_URL).stream()
              .flatMap(supply -> Stream.ofNullable(readDaysSupply(supply.getValue())))
              .distinct()
              .toList();
    }
    if (dayCounts.size() > 1) {
      throw new InvalidRecordException(
          "an item has the days' supplies " + dayCounts + "; name one in its informationSequence");
    }
    return dayCounts.isEmpty() ? null : dayCounts.getFirst();
  }

  private static @Nullable Integer readDaysSupply(@Nullable Type supply) {
    if (supply instanceof Quantity quantity) {
      return Dosages.readDaysSupply(quantity);
    }
    if (supply == null || supply.primitiveValue() == null) {
      return null;
    }
    Matcher text = SUPPLY_TEXT.matcher(supply.primitiveValue());
    if (!text.matches()) {
      throw new InvalidRecordException(
          "the days' supply is '" + supply.primitiveValue() + "'; expected a number");
    }
    return Dosages.readDaysSupply(
        new Quantity().setValue(new BigDecimal(text.group(1))).setUnit(text.group(2)));
  }

  private static boolean refersTo(Base item, Base information) {
    return listChildren(item, "informationSequence").stream()
        .anyMatch(sequence ->
            Objects.equals(sequence.primitiveValue(), findCode(information, "sequence")));
  }

  private static boolean hasCode(Base parent, String name, String... codes) {
    return findChild(parent, name) instanceof CodeableConcept concept
        && ResourceFacts.hasCode(concept, codes);
  }

  private static @Nullable String findCode(Base parent, String name) {
    Type child = findChild(parent, name);
    return child == null ? null : child.primitiveValue();
  }

  private static @Nullable Type findChild(Base parent, String name) {
    List<Base> children = listChildren(parent, name);
    return children.isEmpty() ? null : (Type) children.getFirst();
  }

  private static List<Base> listChildren(Base parent, String name) {
    var property = parent.getNamedProperty(name);
    return property == null ? List.of() : property.getValues();
  }
}
