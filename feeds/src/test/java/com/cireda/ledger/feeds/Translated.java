package com.cireda.ledger.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The combined translation of a text's records, with each error prefixed by its line. */
record Translated(
    List<Observation> observations,
    List<Instruction> instructions,
    List<String> errors,
    List<String> contents) {
  static Translated translateText(FeedReader reader, String text) throws IOException {
    var result =
        new Translated(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    reader.readRecords(
        TextFiles.openText(new ByteArrayInputStream(text.getBytes(UTF_8)), UTF_8),
        record -> {
          Translation translation = record.translate();
          result.observations.addAll(translation.getObservations());
          result.instructions.addAll(translation.getInstructions());
          translation.getErrors().forEach(error -> result.errors.add(record.line() + ": " + error));
          result.contents.add(record.content().get());
        });
    return result;
  }

  /** Returns the active observations of each record's highest revision, as the ledger would. */
  List<Observation> getEffective() {
    assertThat(errors).isEmpty();
    Map<String, Long> highestRevisions =
        observations.stream()
            .collect(Collectors.toMap(Observation::recordId, Observation::revision, Math::max));
    return observations.stream()
        .filter(fact ->
            fact.status() == null && fact.revision() == highestRevisions.get(fact.recordId()))
        .distinct()
        .toList();
  }

  PatientStatement getSinglePatient() {
    List<Instruction> patients =
        instructions.stream().filter(Instruction.Patient.class::isInstance).toList();
    assertThat(patients).hasSize(1);
    return ((Instruction.Patient) patients.getFirst()).statement();
  }

  Observation getSingleEffective() {
    assertThat(getEffective()).hasSize(1);
    return getEffective().getFirst();
  }

  List<String> listSkippedIds() {
    return instructions.stream()
        .flatMap(instruction ->
            instruction instanceof Instruction.SkippedLine line
                ? Stream.of(line.patientId())
                : Stream.empty())
        .toList();
  }
}
