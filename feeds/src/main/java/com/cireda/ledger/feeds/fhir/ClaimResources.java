package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.fhir.ResourceFacts.getTime;

import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.fhir.ResourceFacts.Stage;
import java.util.List;
import java.util.Objects;
import org.hl7.fhir.r4.model.Base;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.Quantity;
import org.hl7.fhir.r4.model.Reference;
import org.hl7.fhir.r4.model.Resource;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Translates Claim and ExplanationOfBenefit, which share element names but no Java type. */
final class ClaimResources {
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
      facts.addUnsupported(status.equals("draft") ? status : use);
      return;
    }
    // A pharmacy hands over nothing for a claim that was rejected.
    boolean active =
        status.equals("active")
            && !(hasCode(claim, "type", "pharmacy") && "error".equals(findCode(claim, "outcome")));
    long revision = facts.getRevision(active ? Stage.CURRENT : Stage.RETRACTED);
    Type period = findChild(claim, "billablePeriod");
    for (String element : List.of("diagnosis", "procedure", "item")) {
      List<Base> lines = listChildren(claim, element);
      for (int index = 0; index < lines.size(); index++) {
        Base line = lines.get(index);
        String suffix = "/" + element + "/" + (index + 1);
        // A line that refers to a Condition or Procedure adds nothing to that resource.
        if (!(findChild(line, element.equals("item") ? "productOrService" : element + "[x]")
            instanceof CodeableConcept concept)) {
          continue;
        }
        if (!active) {
          facts.addRetraction(suffix);
          continue;
        }
        Coding coding = facts.getCoding(concept);
        boolean fill =
            hasCode(claim, "type", "pharmacy")
                && translation.chooseReading(
                    element.equals("item")
                        && !coding.system().equals(Coding.CPT)
                        && !coding.system().equals(Coding.SNOMED),
                    coding.system().equals(Coding.NDC) || coding.system().equals(Coding.RXNORM));
        if (fill && findChild(line, "quantity") instanceof Quantity amount) {
          MedicationResources.requirePositive(amount);
        }
        facts.addFact(
            coding
                .startObservation(
                    fill ? "medicationDispense" : "claim",
                    facts.patientId,
                    facts.recordId + suffix,
                    revision)
                .validFrom(
                    getTime(
                        "serviced[x] or billablePeriod",
                        findChild(line, "serviced[x]"),
                        findChild(line, "date"),
                        period))
                .daysSupply(fill ? findDaysSupply(claim, translation) : null));
      }
    }
    if (hasCode(claim, "subType", "inpatient")) {
      if (active) {
        facts.addFact(
            Coding.of(Coding.ACT_CODE, "IMP", null)
                .startObservation("encounter", facts.patientId, facts.recordId + "/stay", revision)
                .validFrom(getTime("billablePeriod", period))
                .validTo(ResourceFacts.findTime(ResourceFacts.getEnd(period))));
      } else {
        facts.addRetraction("/stay");
      }
    }
    retractEarlierVersions(claim, facts, active);
  }

  /** A later version may have fewer lines, and a replacement has another id. */
  private static void retractEarlierVersions(Resource claim, ResourceFacts facts, boolean active) {
    if (!active || facts.mayHaveEarlierVersion()) {
      facts.addPrefixRetraction(
          facts.recordId + "/", facts.getRevision(active ? Stage.CURRENT : Stage.RETRACTED));
    }
    for (Base related : listChildren(claim, "related")) {
      if (active
          && hasCode(related, "relationship", "prior", "replaces")
          && findChild(related, "claim") instanceof Reference prior
          && prior.getReferenceElement().hasIdPart()) {
        String prefix = claim.fhirType() + "/" + prior.getReferenceElement().getIdPart() + "/";
        if (!prefix.equals(facts.recordId + "/")) {
          // The versionIds of two resources have no order.
          facts.addPrefixRetraction(
              prefix,
              claim.getMeta().hasLastUpdated()
                  ? facts.getRevision(Stage.RETRACTED)
                  : ResourceFacts.FINAL_REVISION);
        }
      }
    }
  }

  private static @Nullable Integer findDaysSupply(Resource claim, Translation translation) {
    for (Base information : listChildren(claim, "supportingInfo")) {
      if (hasCode(information, "category", "dayssupply")
          && findChild(information, "value[x]") instanceof Quantity supply) {
        return MedicationResources.readDaysSupply(supply, translation);
      }
    }
    return null;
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
