package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the findings that an action of kind {@code RETRACT} may withdraw.
 *
 * @param author empty if a restore lost the device's clinician
 */
public record FindingRetraction(Action action, String deviceId, String author) {
  /** Bounds the markers of one retraction. */
  private static final int MAX_SELECTED_COUNT = 16;

  /** Returns the {@code quarantine_id} of this action's markers. */
  public String formatDisputeId() {
    return FindingMarkers.formatDisputeId(formatRecordId());
  }

  public String formatRecordId() {
    return Findings.formatRecordId(deviceId, action.getSequence());
  }

  /**
   * Selects, among {@code effective}, the findings that fit and the markers that have them as
   * possible. Of findings that differ in their actions alone, only the last counts, and of the
   * others only the last 16.
   */
  public List<Fact> listCarriers(List<Fact> effective) {
    List<Fact> carriers =
        effective.stream().filter(fact -> fitsFinding(FindingMarkers.getFinding(fact))).toList();
    // An earlier retraction that awaits review accounts for one of several equal findings.
    Set<String> reservedIds =
        effective.stream()
            .flatMap(marker ->
                marker.getDisputedRecordIdsList().stream()
                    .filter(
                        id -> !marker.getQuarantineId().equals(FindingMarkers.formatDisputeId(id))))
            .collect(Collectors.toSet());
    var idsByContent = new LinkedHashMap<Fact, String>();
    for (Fact carrier : carriers) {
      Fact finding = FindingMarkers.getFinding(carrier);
      idsByContent.merge(
          getContent(finding),
          finding.getRecordId(),
          (earlier, later) -> reservedIds.contains(later) ? earlier : later);
    }
    Set<String> selectedIds =
        ImmutableSet.copyOf(
            Iterables.limit(idsByContent.sequencedValues().reversed(), MAX_SELECTED_COUNT));
    return carriers.stream()
        .filter(fact -> selectedIds.contains(FindingMarkers.getFinding(fact).getRecordId()))
        .toList();
  }

  /** Returns the newest of {@code effective} that engine version 4 took for the retracted one. */
  public Optional<Fact> findLegacyMatch(List<Fact> effective) {
    return effective.reversed().stream()
        .filter(fact -> fact.getAuthor().equals(author) && hasCode(fact) && hasReading(fact))
        .findFirst();
  }

  public boolean fitsFinding(Fact finding) {
    if (!Timeline.isObservation(finding) || !hasCode(finding) || !mayBeOwnEarlierFinding(finding)) {
      return false;
    }
    String recordId = action.getObservation().getRecordId();
    return recordId.isEmpty()
        ? hasReading(finding) && hasStatedFields(finding)
        : recordId.equals(finding.getRecordId());
  }

  /** Returns whether {@code finding} fits, apart from the stated fields that it lacks. */
  public boolean fitsIncompleteFinding(Fact finding) {
    Fact stated = action.getObservation();
    Fact.Builder completed = finding.toBuilder();
    Maps.difference(stated.getAllFields(), finding.getAllFields())
        .entriesOnlyOnLeft()
        .forEach(completed::setField);
    return hasCode(finding) && hasReading(finding) && fitsFinding(completed.build());
  }

  /** For a {@code finding} that fits. Where an author is unknown, the device stands for them. */
  public boolean hasSameAuthor(Fact finding) {
    return author.equals(finding.getAuthor()) || isSameDevice(finding);
  }

  /** An unknown author may be anyone, so a reviewer decides. */
  private boolean mayBeOwnEarlierFinding(Fact finding) {
    if (isSameDevice(finding)
        && Findings.parseSequence(finding.getRecordId()) > action.getSequence()) {
      return false;
    }
    return author.isEmpty() || finding.getAuthor().isEmpty() || author.equals(finding.getAuthor());
  }

  private boolean isSameDevice(Fact finding) {
    return Findings.parseDeviceId(finding.getRecordId()).equals(deviceId);
  }

  public boolean hasCode(Fact finding) {
    Fact stated = action.getObservation();
    return finding.getType() == stated.getType()
        && finding.getSystem().equals(stated.getSystem())
        && finding.getCode().equals(stated.getCode());
  }

  private boolean hasReading(Fact finding) {
    Fact stated = action.getObservation();
    return finding.getNegated() == stated.getNegated()
        && finding.getValue() == stated.getValue()
        && finding.getValueText().equals(stated.getValueText())
        && (!Findings.statesTime(stated)
            || stated.getValidFrom() == finding.getValidFrom()
            || stated.getValidFrom() == finding.getOrigin().getStatedTime());
  }

  private boolean hasStatedFields(Fact finding) {
    Fact stated = action.getObservation();
    long clockCorrection = finding.getValidFrom() - finding.getOrigin().getStatedTime();
    return (!stated.hasValidTo()
            || stated.getValidTo() == finding.getValidTo()
            || stated.getValidTo() + clockCorrection == finding.getValidTo())
        && stated.toBuilder()
            .clearValidFrom()
            .clearValidFromDate()
            .clearValidTo()
            .clearValidToDate()
            .getAllFields()
            .entrySet()
            .stream()
            .allMatch(field -> isEqualValue(field.getValue(), finding.getField(field.getKey())));
  }

  private static boolean isEqualValue(Object stated, Object stored) {
    return stated instanceof List<?> elements
        ? Set.copyOf(elements).equals(Set.copyOf((List<?>) stored))
        : stated.equals(stored);
  }

  private static Fact getContent(Fact finding) {
    return finding.toBuilder()
        .clearPatientId()
        .clearRecordId()
        .clearRevision()
        .clearSystemTime()
        .clearOrigin()
        .setValidFrom(finding.getOrigin().getStatedTime())
        .build();
  }
}
