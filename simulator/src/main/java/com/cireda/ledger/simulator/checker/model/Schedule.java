package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Timestamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Devices and visits, which decide the members that a sync must package. */
public final class Schedule {
  private final Map<String, String> cliniciansByDevice = new HashMap<>();
  private final Map<String, Set<String>> visitIdsByClinician = new HashMap<>();
  private final Map<String, List<VisitWrite>> writesByVisit = new HashMap<>();

  /** The members that a sync must and may package. */
  public record Caseload(Set<String> required, Set<String> allowed) {}

  private record Device(String deviceId, String clinicianId) {}

  private record Visit(
      String visitId,
      String clinicianId,
      String memberId,
      @Timestamp long start,
      boolean cancelled) {}

  private record Access(String memberId) {}

  private record Visits(List<Visit> visits) {}

  private record VisitWrite(Visit visit, Window window) {}

  Schedule(List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.matches("POST /v1/devices") && operation.mayHaveCommitted()) {
        Device device = operation.parseRequest(Device.class);
        cliniciansByDevice.put(device.deviceId, device.clinicianId);
      } else if (operation.matches("POST /v1/visits") && operation.mayHaveCommitted()) {
        operation.parseRequest(Visits.class).visits.forEach(visit -> addVisit(visit, operation));
      }
    }
    for (Operation operation : operations) {
      if (operation.matches("POST /v1/devices/{id}/access") && operation.mayHaveCommitted()) {
        String deviceId = operation.route().id();
        String memberId = operation.parseRequest(Access.class).memberId;
        addVisit(
            new Visit(
                deviceId + "\n" + memberId,
                getClinicianId(deviceId),
                memberId,
                operation.getWindow().earliest(),
                false),
            operation);
      }
    }
  }

  private void addVisit(Visit visit, Operation operation) {
    visitIdsByClinician.computeIfAbsent(visit.clinicianId, _ -> new HashSet<>()).add(visit.visitId);
    writesByVisit
        .computeIfAbsent(visit.visitId, _ -> new ArrayList<>(1))
        .add(new VisitWrite(visit, operation.getWindow()));
  }

  public String getClinicianId(String deviceId) {
    return cliniciansByDevice.getOrDefault(deviceId, "");
  }

  /** Returns the members visited from 12 hours before {@code time} to 72 hours after it. */
  public Caseload getCaseload(String deviceId, long time, Members members) {
    String clinicianId = getClinicianId(deviceId);
    var caseload = new Caseload(new HashSet<>(), new HashSet<>());
    for (String visitId : visitIdsByClinician.getOrDefault(clinicianId, Set.of())) {
      List<VisitWrite> possible =
          listPossibleWrites(writesByVisit.getOrDefault(visitId, List.of()), time);
      for (VisitWrite write : possible) {
        Visit visit = write.visit;
        if (!visit.cancelled
            && visit.clinicianId.equals(clinicianId)
            && visit.start >= time - 12 * Micros.HOUR
            && visit.start <= time + 72 * Micros.HOUR) {
          String memberId = members.findSurvivor(visit.memberId, time);
          caseload.allowed.add(memberId);
          if (write.window.isCertainAt(time)
              && possible.stream().allMatch(other -> other.visit.equals(visit))) {
            caseload.required.add(memberId);
          }
        }
      }
    }
    return caseload;
  }

  /** An attempt with an unknown outcome can commit at any later time, so it stays possible. */
  private static List<VisitWrite> listPossibleWrites(List<VisitWrite> writes, long time) {
    Optional<VisitWrite> lastCertain =
        writes.stream()
            .filter(write -> write.window.isCertainAt(time))
            .max(Comparator.comparingLong(write -> write.window.latest()));
    return Stream.concat(
            lastCertain.stream(),
            writes.stream()
                .filter(
                    write -> write.window.isPossibleAt(time) && !write.window.isCertainAt(time)))
        .toList();
  }
}
