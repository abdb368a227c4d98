package com.cireda.ledger.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.operations.RestorableCluster;
import com.cireda.ledger.client.MatchClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.MatchCounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports three feeds with patient ids of their own, and leaves the rest to a steward. */
class MatchConsoleTest {
  private static final String ROSTER_MAPPING =
      """
      layouts:
        - name: roster
          patientId: $Id
          patient: {name: [$First, $Last], birthDate: $Born, sex: $Sex, medicareNumber: $MBI, socialSecurityNumber: $SSN}
      """;

  private static final String ROSTER =
      """
      Id,First,Last,Born,Sex,MBI,SSN
      m-ruth,Ruth,Okafor,1941-11-23,F,4HX2-KM7-WP19,
      m-ruthie,Ruthie,Okafor,1941-11-23,F,4HX2KM7WP19,521-48-7730
      m-ida,Ida,Voss,1938-03-04,F,,604-19-2285
      m-eva,Eva A,Cole,1944-06-15,F,,613-40-2291
      m-al,Albert,Bauer,1950-02-03,M,,
      """;

  private static final String RESULT =
      """
      MSH|^~\\&|LIS|LAB|CIREDA|HH|%2$s0900+0000||ORU^R01|%1$s|P|2.5.1
      PID|1||%1$s^^^LAB^MR||%3$s
      OBR|1||A-%1$s|33914-3^eGFR^LN|||%2$s0800+0000
      OBX|1|NM|33914-3^eGFR^LN||24|mL/min/{1.73_m2}|||||F
      """;

  @TempDir Path directory;

  @Test
  void aStewardLinksAndMergesWhatTheImportsLeft() throws Exception {
    LocalDate date = LocalDate.now(ZoneOffset.UTC).minusDays(3);
    String day = date.format(DateTimeFormatter.BASIC_ISO_DATE);
    try (var cluster = new RestorableCluster(directory)) {
      importFile(
          cluster,
          "lab",
          "results.hl7",
          RESULT.formatted("L-1", day, "OKAFRO^RUTH||19411123|F")
              + RESULT.formatted("L-2", day, "VOSS^IDA||19380304|F|||||||||||604192285")
              + RESULT.formatted("L-5", day, "COLE^EVA^B||19440615|F|||||||||||613402291")
              + RESULT.formatted("L-3", day, "BAUER^AL||19500203|M")
              + RESULT.formatted("L-4", day, "SMITH^BERT||19500302|M"));
      Path mapping = Files.writeString(directory.resolve("roster.yaml"), ROSTER_MAPPING);
      importFile(cluster, "pharmacy", "roster.csv", ROSTER, "--enroll", "--mapping=" + mapping);
      importFile(cluster, "clinic", "orders.ndjson", formatOrder(date));

      var steward =
          new MatchClient(cluster.getTransport(), cluster.getAdmin().registerUser("s", "steward"));
      assertThat(steward.listCounts())
          .contains(new MatchCounts("lab", 4, 3, 0, 1), new MatchCounts("clinic", 0, 0, 0, 1));
      var patients = List.of(new Identifier("lab", "L-2"), new Identifier("clinic", "c-1"));
      assertThat(cluster.getAdmin().lookUpLinks(patients))
          .isEqualTo(Map.of(patients.get(0), "m-ida", patients.get(1), "m-ruthie"));

      cluster.getAdmin().distinguishPatient("m-eva", new Identifier("lab", "L-5"), "Her twin");

      BrowserRunner.runFile(
          "matching-browser",
          Map.of("CIREDA_NODE_DIRECTORY", cluster.getDirectory().resolve("n1").toString()));
      assertThat(steward.listCandidates("")).isEmpty();
    }
  }

  private static String formatOrder(LocalDate date) {
    return """
    {"resourceType": "Patient", "id": "c-1", "name": [{"family": "Okafor", "given": ["Ruthie"]}], "birthDate": "1941-11-23", "gender": "female", "identifier": [{"system": "http://hl7.org/fhir/sid/us-ssn", "value": "521487730"}]}
    {"resourceType": "MedicationRequest", "id": "o-1", "status": "active", "intent": "order", "subject": {"reference": "Patient/c-1"}, "authoredOn": "%s", "medicationCodeableConcept": {"coding": [{"system": "http://www.nlm.nih.gov/research/umls/rxnorm", "code": "860975"}]}}
    """
        .formatted(date);
  }

  private void importFile(
      RestorableCluster cluster, String kind, String name, String content, String... options)
      throws IOException {
    var arguments =
        new ArrayList<Object>(
            List.of("import", "--dir", cluster.getDirectory(), "--source", kind, "--kind", kind));
    arguments.add("--watermark=" + Instant.now());
    arguments.addAll(List.of(options));
    arguments.add(Files.writeString(directory.resolve(name), content));
    CommandResult.runCommand(arguments.toArray()).requireSuccess();
  }
}
