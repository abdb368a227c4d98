package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** The visits of one run. They replace those of earlier runs, which have the same ids. */
public record VisitSchedule(RunPlan plan, Roster roster) {
  private static final int VISITS_PER_REQUEST = 1000;

  /**
   * Schedules a visit to each member of each device, or cancels those past {@code packageCount}, so
   * that a device acts on more members than it downloads.
   */
  public void scheduleVisits(
      AdminClient admin, List<Integer> deviceIndexes, Instant now, boolean cancels) {
    Scenario.Devices settings = plan.scenario().devices();
    List<Visit> visits = new ArrayList<>();
    for (int deviceIndex : deviceIndexes) {
      List<Integer> members = roster.listMembers(deviceIndex);
      for (int slot = cancels ? settings.packageCount() : 0; slot < members.size(); slot++) {
        int minutes =
            plan.createRandom("visit" + slot, deviceIndex)
                .nextInt(60 * settings.earliestVisitHours(), 60 * settings.latestVisitHours());
        visits.add(
            new Visit(
                "v-" + deviceIndex + "-" + slot,
                formatClinicianId(deviceIndex),
                Population.formatMemberId(members.get(slot)),
                now.truncatedTo(ChronoUnit.MINUTES).plus(Duration.ofMinutes(minutes)),
                cancels));
      }
    }
    visits.stream()
        .gather(Gatherers.windowFixed(VISITS_PER_REQUEST))
        .forEach(admin::scheduleVisits);
  }

  /** Each run has its own clinicians, so that no unscheduled visit outlasts its run. */
  String formatClinicianId(int deviceIndex) {
    return "c" + plan.runNumber() + "-" + deviceIndex;
  }
}
