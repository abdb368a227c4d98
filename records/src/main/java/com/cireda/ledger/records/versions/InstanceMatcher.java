package com.cireda.ledger.records.versions;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.records.FactContents;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds, among the instances of one base id, those of the record that a row describes. */
public record InstanceMatcher(RecordInstance row, boolean isRecurring) {
  /** A report may restate its time by this much, which also covers an error of the time zone. */
  public static final long TIME_TOLERANCE_MICROS = TimeUnit.HOURS.toMicros(14);

  private static final Pattern RESULT_LABEL =
      Pattern.compile("(\\d+)(?:\\^([0-9a-f]{8})?\\^([0-9a-f]{8})?)?");

  public boolean isChange() {
    return isChange(row);
  }

  private static boolean isChange(RecordInstance instance) {
    return instance.getRole() == Role.UPDATE || instance.getRole() == Role.CORRECTION;
  }

  /** Selects from {@code own}, the instances of the row's member. */
  public List<RecordInstance> matchOwn(List<RecordInstance> own) {
    List<RecordInstance> identified = selectCompatible(own, RecordInstance::getId);
    if (!row.getId().isEmpty() && identified.stream().anyMatch(known -> !known.getId().isEmpty())) {
      return identified;
    }
    List<RecordInstance> exact =
        selectCompatible(select(identified, this::hasSameTime), RecordInstance::getLabel);
    if (!exact.isEmpty()) {
      return selectPreferred(exact, this::hasSameSentId);
    }
    List<RecordInstance> numbered = select(identified, this::hasSameSentId);
    if (isChange()) {
      return isRecurring ? select(numbered, this::isNear) : selectPreferred(numbered, this::isNear);
    }
    return select(
        selectCompatible(numbered, RecordInstance::getLabel),
        known ->
            isRecurring
                // An instance without sentAt was derived from a chart, possibly of another time
                // zone.
                ? !known.hasTime()
                    || (isNear(known)
                        && ((known.getSentAt() == 0 && row.getSentAt() != 0)
                            || ((row.getRole() == Role.PROVISIONAL
                                    || known.getRole() == Role.PROVISIONAL)
                                && isStageOf(known, own))))
                : isNear(known) || (mayBeRedated(known) && isStageOf(known, own)));
  }

  /**
   * Selects from {@code others}, the instances of other members, a record that changes its patient.
   */
  public List<RecordInstance> matchOthers(List<RecordInstance> others) {
    List<RecordInstance> numbered = select(others, this::hasSameSentId);
    List<RecordInstance> equal =
        select(numbered, known -> hasSameContent(known) && isLaterOneChange(known));
    if (!equal.isEmpty()) {
      return equal;
    }
    return row.getRole() == Role.CORRECTION
        ? selectPreferred(select(numbered, this::mayBeRedated), this::isNear)
        : select(
            select(numbered, this::mayBeRedated),
            known -> known.getRole() == Role.CORRECTION && isStageOf(known, others));
  }

  public boolean hasSameContent(RecordInstance known) {
    return row.getSentAt() != 0
        && row.getContentDigest() != 0
        && known.getContentDigest() == row.getContentDigest();
  }

  /** Two people can have equal results, so only a marked change takes one from its patient. */
  private boolean isLaterOneChange(RecordInstance known) {
    return (isChange() && row.getSentAt() >= known.getSentAt())
        || (isChange(known) && known.getSentAt() >= row.getSentAt());
  }

  public boolean isNear(RecordInstance known) {
    return isWithin(known, TIME_TOLERANCE_MICROS);
  }

  /** Whether the times are too close for a number that is used again. */
  public boolean mayBeRedated(RecordInstance known) {
    return isWithin(known, TimeUnit.DAYS.toMicros(7));
  }

  private boolean isWithin(RecordInstance known, long micros) {
    return !row.hasTime()
        || !known.hasTime()
        || Math.abs(known.getTime() - row.getTime()) <= micros;
  }

  public boolean hasSameTime(RecordInstance known) {
    return !row.hasTime() || (known.hasTime() && known.getTime() == row.getTime());
  }

  public boolean hasSameSentId(RecordInstance known) {
    return known.getSentSuffix().equals(row.getSentSuffix());
  }

  /**
   * Whether the roles of the record of {@code known}, with the row's, rise in the order of sending.
   */
  public boolean isStageOf(RecordInstance known, List<RecordInstance> instances) {
    Predicate<RecordInstance> isInOrder =
        other ->
            other.getRole() == row.getRole()
                ? row.getRole() == Role.PROVISIONAL
                : other.getSentAt() == row.getSentAt()
                    || (other.getRoleValue() < row.getRoleValue())
                        == (other.getSentAt() <= row.getSentAt());
    return isInOrder.test(known)
        && instances.stream()
            .filter(other -> other.getStoredSuffix().equals(known.getStoredSuffix()))
            .allMatch(isInOrder);
  }

  /**
   * Whether {@code fact}, the row, and the {@code record} are the provisional values of two
   * observations. No final need ever follow, so neither may replace the other.
   *
   * @param hasSpecimens whether the source's reports with one order time are of one specimen
   */
  public boolean isOtherProvisionalResult(
      Fact fact, List<RecordInstance> record, boolean hasSpecimens) {
    Fact pending = fact.toBuilder().clearValue().clearValueText().build();
    if (row.getRole() != Role.PROVISIONAL || row.getContentDigest() == 0 || fact.equals(pending)) {
      return false;
    }
    List<RecordInstance> values =
        select(
            record,
            known ->
                known.getRole() == Role.PROVISIONAL
                    && known.getContentDigest() != 0
                    && known.getSentAt() != 0
                    && !hasContent(known, pending));
    // The readings of a device may share the time of their order, as a culture's reports do.
    Predicate<RecordInstance> isSameObservation =
        known ->
            ((!fact.hasValue() || (hasSpecimens && !isRecurring))
                    && getGroupTime(known) == getGroupTime(row))
                || (!(isRecurring && fact.hasValue()) && isNear(known) && hasContent(known, fact));
    return !values.isEmpty()
        && record.stream().noneMatch(this::hasSameTime)
        && values.stream().noneMatch(isSameObservation);
  }

  /** Whether {@code known} describes {@code fact}, at its own time. */
  public static boolean hasContent(RecordInstance known, Fact fact) {
    return known.getContentDigest()
        == FactContents.hashEssentials(fact.toBuilder().setValidFrom(known.getTime()).build())
            .asInt();
  }

  private static long getGroupTime(RecordInstance instance) {
    return instance.hasGroupTime() ? instance.getGroupTime() : instance.getTime();
  }

  /** Keeps the records with the row's value of {@code field}, or else those that have no value. */
  private List<RecordInstance> selectCompatible(
      List<RecordInstance> instances, Function<RecordInstance, String> field) {
    if (field.apply(row).isEmpty()) {
      return instances;
    }
    List<RecordInstance> equal =
        select(instances, known -> mayBeEqual(field.apply(known), field.apply(row)));
    if (!equal.isEmpty()) {
      return selectPreferred(equal, known -> field.apply(known).equalsIgnoreCase(field.apply(row)));
    }
    Set<String> excludedSuffixes =
        instances.stream()
            .filter(known -> !field.apply(known).isEmpty())
            .map(RecordInstance::getStoredSuffix)
            .collect(Collectors.toSet());
    return select(instances, known -> !excludedSuffixes.contains(known.getStoredSuffix()));
  }

  /**
   * Compares two labels. That of a result may have names after its number, and the first kind of
   * name that both state decides.
   */
  public static boolean mayBeEqual(String label, String otherLabel) {
    if (label.equalsIgnoreCase(otherLabel)) {
      return true;
    }
    Matcher first = RESULT_LABEL.matcher(label);
    Matcher second = RESULT_LABEL.matcher(otherLabel);
    return first.matches()
        && second.matches()
        && first.group(1).equals(second.group(1))
        && IntStream.of(2, 3)
            .filter(group -> first.group(group) != null && second.group(group) != null)
            .limit(1)
            .allMatch(group -> first.group(group).equals(second.group(group)));
  }

  /** Whether two labels of results have one number, but contradict each other in their names. */
  public static boolean hasOtherName(String label, String otherLabel) {
    return !mayBeEqual(label, otherLabel) && mayBeEqual(removeNames(label), otherLabel);
  }

  /** Whether two labels of results state a name of the same kind, and agree in it. */
  public static boolean hasSameName(String label, String otherLabel) {
    Matcher first = RESULT_LABEL.matcher(label);
    Matcher second = RESULT_LABEL.matcher(otherLabel);
    return first.matches()
        && second.matches()
        && mayBeEqual(label, otherLabel)
        && IntStream.of(2, 3)
            .anyMatch(group -> first.group(group) != null && second.group(group) != null);
  }

  /** Returns the matcher of the row as if it did not name its test. */
  public InstanceMatcher ignoreNames() {
    return new InstanceMatcher(
        row.toBuilder().setLabel(removeNames(row.getLabel())).build(), isRecurring);
  }

  private static String removeNames(String label) {
    Matcher parts = RESULT_LABEL.matcher(label);
    return parts.matches() ? parts.group(1) : label;
  }

  public static List<RecordInstance> selectPreferred(
      List<RecordInstance> instances, Predicate<RecordInstance> filter) {
    List<RecordInstance> selected = select(instances, filter);
    return selected.isEmpty() ? instances : selected;
  }

  public static List<RecordInstance> select(
      List<RecordInstance> instances, Predicate<RecordInstance> filter) {
    return instances.stream().filter(filter).toList();
  }
}
