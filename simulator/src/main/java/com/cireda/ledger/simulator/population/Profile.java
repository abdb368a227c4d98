package com.cireda.ledger.simulator.population;

import static com.cireda.ledger.simulator.population.Concept.CPT;
import static com.cireda.ledger.simulator.population.Concept.ICD_10_CM;
import static com.cireda.ledger.simulator.population.Concept.ofAllergy;
import static com.cireda.ledger.simulator.population.Concept.ofCondition;
import static com.cireda.ledger.simulator.population.Concept.ofDispense;
import static com.cireda.ledger.simulator.population.Concept.ofLab;
import static com.cireda.ledger.simulator.population.Concept.ofOrder;
import static com.cireda.ledger.simulator.population.Concept.ofVital;

import java.util.List;

/**
 * Findings that fire a bundled rule (docs/rules.md) and keep firing for at least three days.
 *
 * @param changes findings whose later arrival changes or withdraws that recommendation
 */
record Profile(List<Finding> findings, List<Finding> changes) {
  /** Creates recommendations for any member who had no diabetes diagnosis. */
  static final Finding DIABETES_CLAIM = createClaim(ICD_10_CM, "E11.9");

  static final Finding LOW_EGFR = new Finding(ofLab("33914-3", "mL/min/{1.73_m2}"), 18, 44, 2, 20);

  static final Profile METFORMIN_RENAL =
      new Profile(
          List.of(
              createOrder("860975"), createFill("860975"), createCondition("431857002"), LOW_EGFR),
          List.of(createClaim(ICD_10_CM, "N18.4"), LOW_EGFR.withAgeDays(0, 0)));

  private static final Finding HIGH_POTASSIUM =
      new Finding(ofLab("2823-3", "mmol/L"), 5.6, 6.6, 2, 20);

  static final Profile HEART_FAILURE_WEIGHT =
      new Profile(
          List.of(
              createCondition("88805009"),
              new Finding(ofVital("29463-7", "[lb_av]"), 170, 172, 4, 5),
              new Finding(ofVital("29463-7", "[lb_av]"), 178, 181, 1, 1)),
          List.of(
              createClaim(ICD_10_CM, "I50.22"),
              new Finding(ofVital("29463-7", "[lb_av]"), 181, 184, 0, 0)));

  static final List<Profile> ALL =
      List.of(
          METFORMIN_RENAL,
          // hyperkalemia-raas
          new Profile(
              List.of(createOrder("313096"), createFill("313096"), HIGH_POTASSIUM),
              List.of(HIGH_POTASSIUM.withAgeDays(0, 0), createRefill("313096"))),
          // anticoagulant-nsaid
          new Profile(
              List.of(createOrder("1364445"), createFill("1364445"), createFill("849574")),
              List.of(createClaim(ICD_10_CM, "K92.2"), createRefill("849574"))),
          // inr-overdue
          new Profile(
              List.of(
                  createOrder("855332"),
                  createFill("855332"),
                  new Finding(ofLab("6301-6", "{INR}"), 1.8, 3.4, 70, 150)),
              List.of(createClaim(CPT, "85610"), createRefill("855332"))),
          // opioid-benzodiazepine
          new Profile(
              List.of(createFill("1049221"), createOrder("197591"), createFill("197591")),
              List.of(createClaim(ICD_10_CM, "C50.911"), createRefill("1049221"))),
          // fall-risk-medication
          new Profile(
              List.of(createOrder("312938"), createFill("312938"), createCondition("161898004")),
              List.of(createClaim(ICD_10_CM, "R29.6"), createRefill("312938"))),
          // hba1c-overdue and statin-gap
          new Profile(
              List.of(
                  createCondition("44054006"),
                  new Finding(ofLab("4548-4", "%"), 6.5, 10.5, 200, 350),
                  new Finding(ofLab("18262-6", "mg/dL"), 90, 170, 30, 300)),
              List.of(
                  createClaim(CPT, "83036"), new Finding(ofLab("4548-4", "%"), 6.0, 7.5, 0, 0))),
          // refill-gap
          new Profile(
              List.of(
                  createFill("979492").withAgeDays(150, 170),
                  createFill("979492").withAgeDays(70, 100)),
              List.of(createRefill("979492"))),
          HEART_FAILURE_WEIGHT,
          // discharge-reconciliation
          new Profile(
              List.of(Finding.of(Concept.INPATIENT_STAY, 10, 25)),
              List.of(createClaim(CPT, "99495").withAgeDays(0, 4))),
          // drug-allergy
          new Profile(
              List.of(Finding.of(ofAllergy("7984"), 100, 300), createFill("308182")),
              List.of(createRefill("308182"))));

  private static Finding createOrder(String code) {
    return Finding.of(ofOrder(code), 100, 300);
  }

  private static Finding createFill(String code) {
    return Finding.of(ofDispense(code), 2, 20);
  }

  private static Finding createRefill(String code) {
    return Finding.of(ofDispense(code), 0, 0);
  }

  private static Finding createCondition(String code) {
    return Finding.of(ofCondition(code), 100, 300);
  }

  private static Finding createClaim(String system, String code) {
    return Finding.of(Concept.ofClaim(system, code), 0, 44);
  }
}
