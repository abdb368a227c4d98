package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.simulator.scenario.Aging;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The members, those under care, and the simulated day. For one thread, except {@link #getTime}.
 */
final class Agency {
  static final SortedMap<String, Integer> SOURCE_COUNTS =
      Collections.unmodifiableSortedMap(
          new TreeMap<>(
              Map.of("lab", 10, "pharmacy", 10, "clinic", 10, "claims", 4, "adt", 4, "home", 2)));

  private static final int ENROLMENT_BATCH_SIZE = 1000;

  /** A period of care. */
  record Episode(Patient patient, int clinicianIndex, int dischargeDay) {}

  private final Aging size;
  private final AdminClient admin;
  private final Random random;
  private final Instant firstDayStart =
      Instant.now().truncatedTo(ChronoUnit.DAYS).plus(Duration.ofDays(1));
  private final List<Patient> patients = new ArrayList<>();
  private final Map<Integer, Episode> census = new LinkedHashMap<>();
  private int enrolledCount;
  private int day;
  private volatile Duration clockOffset = Duration.ZERO;

  /** Enrols the initial members. */
  Agency(Aging size, AdminClient admin, Random random) {
    this.size = size;
    this.admin = admin;
    this.random = random;
    while (patients.size() < size.memberCount()) {
      patients.addAll(
          enrollPatients(Math.min(ENROLMENT_BATCH_SIZE, size.memberCount() - patients.size())));
    }
  }

  /** Moves the cluster's clock forward to {@code hour} of {@code nextDay}. */
  void advanceClock(int nextDay, int hour) {
    day = nextDay;
    Instant systemTime =
        admin.advanceClock(
            Duration.between(getTime(), getDayStart().plus(Duration.ofHours(hour)))
                .truncatedTo(ChronoUnit.SECONDS));
    clockOffset = Duration.between(Instant.now(), systemTime);
  }

  /**
   * Enrols the day's new members, ends the episodes that are due, and returns the admitted
   * patients.
   */
  List<Patient> updateCensus() {
    patients.addAll(enrollPatients(Math.ceilDiv(size.memberCount(), 6000)));
    census.values().removeIf(episode -> episode.dischargeDay() <= day);
    var admitted = new ArrayList<Patient>();
    while (census.size() < size.censusCount()) {
      Patient patient = day == 0 ? patients.get(census.size()) : drawPatient();
      int dischargeDay =
          isChronic(patient) ? Integer.MAX_VALUE : day + random.nextInt(day == 0 ? 1 : 20, 100);
      if (census.putIfAbsent(
              patient.index(),
              new Episode(patient, random.nextInt(size.deviceCount()), dischargeDay))
          == null) {
        admitted.add(patient);
      }
    }
    return admitted;
  }

  /** Enrols a member, merges it into {@code survivor} and returns it. */
  Patient mergeDuplicate(String changeId, Patient survivor) {
    Patient duplicate = enrollPatients(1).getFirst();
    admin.mergeMembers(
        new Merge(changeId, duplicate.getMemberId(), survivor.getMemberId(), "duplicate"));
    return duplicate;
  }

  /** A tenth of the census is never discharged. */
  boolean isChronic(Patient patient) {
    return patient.index() < Math.ceilDiv(size.censusCount(), 10);
  }

  boolean isVisitedDaily(int patientIndex) {
    return patientIndex < Math.ceilDiv(size.censusCount(), 100);
  }

  Patient drawPatient() {
    return drawItem(patients);
  }

  <T> T drawItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  List<Patient> getPatients() {
    return patients;
  }

  List<Episode> listEpisodes() {
    return List.copyOf(census.values());
  }

  int getDay() {
    return day;
  }

  Instant getDayStart() {
    return firstDayStart.plus(Duration.ofDays(day));
  }

  Instant getTime() {
    return Instant.now().plus(clockOffset);
  }

  private List<Patient> enrollPatients(int count) {
    var enrolled = new ArrayList<Patient>();
    for (; enrolled.size() < count; enrolledCount++) {
      enrolled.add(
          Patient.drawPatient(enrolledCount, isVisitedDaily(enrolledCount) ? 1 : 0.3, random));
    }
    admin.enrollMembers(enrolled.stream().map(Patient::toMember).toList());
    return enrolled;
  }
}
