package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.population.Population;
import java.util.List;

/**
 * The state that is small enough to keep in memory for the whole check.
 *
 * @param loadedAt the system time by which all of {@code population} was acknowledged
 * @param ruleVersions filled by the checks of packages, which precede the replay of members
 */
public record Catalog(
    Population population,
    long loadedAt,
    Sources sources,
    Members members,
    Schedule schedule,
    RuleVersions ruleVersions) {
  public static Catalog create(List<Operation> operations, Population population, long loadedAt) {
    return new Catalog(
        population,
        loadedAt,
        new Sources(operations),
        new Members(operations, population),
        new Schedule(operations),
        new RuleVersions());
  }
}
