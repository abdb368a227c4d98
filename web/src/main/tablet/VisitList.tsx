import { Fragment } from "preact";
import { Badge } from "../shared/components";
import { sortBySeverity } from "../shared/recommendations";
import { type ClockReading, explainAging, isExpired } from "./clock";
import { listCurrentItems } from "./dispositions";
import type { OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";

export interface ListedVisit {
  key: string;
  visitId?: string;
  start?: string;
  payload: MemberPackage;
}

function getStartMs({ start }: ListedVisit): number {
  return start ? Date.parse(start) : 0;
}

/** Returns every visit in time order, after the members who have a package without one. */
export function listVisits(packages: MemberPackage[]): ListedVisit[] {
  return packages
    .flatMap((payload): ListedVisit[] =>
      payload.visits.length === 0
        ? [{ key: JSON.stringify([payload.memberId]), payload }]
        : payload.visits.map(({ visitId, start }) => ({
            key: JSON.stringify([payload.memberId, visitId]),
            visitId,
            start,
            payload,
          })),
    )
    .sort((a, b) => getStartMs(a) - getStartMs(b));
}

/** Returns the visit that is nearest in time, preferring today's and later ones to earlier days'. */
export function findCurrentVisit(visits: ListedVisit[], nowMs: number): ListedVisit | undefined {
  const midnightMs = new Date(nowMs).setHours(0, 0, 0, 0);
  const getDistanceMs = (visit: ListedVisit) => Math.abs(getStartMs(visit) - nowMs);
  return (
    visits
      .filter((visit) => getStartMs(visit) >= midnightMs)
      .sort((a, b) => getDistanceMs(a) - getDistanceMs(b))[0] ?? visits.at(-1)
  );
}

function formatDay({ start }: ListedVisit): string {
  return start
    ? new Date(start).toLocaleDateString(undefined, {
        weekday: "long",
        month: "short",
        day: "numeric",
      })
    : "Unscheduled";
}

function VisitSummary(props: {
  visit: ListedVisit;
  ownEntries: OutboxEntry[];
  clock: ClockReading;
}) {
  const {
    visit: { payload, start },
    ownEntries,
    clock,
  } = props;
  const open = sortBySeverity(
    listCurrentItems(payload, ownEntries, clock.systemTimeMs).map((item) => item.recommendation),
  ).filter((item) => item.disposition === "open");
  const criticalCount = open.filter((item) => item.severity === "critical").length;
  return (
    <>
      <strong>{payload.member.name || payload.memberId}</strong>
      {start && (
        <small>
          <time dateTime={start}>
            {new Date(start).toLocaleTimeString(undefined, { timeStyle: "short" })}
          </time>
        </small>
      )}
      <span class="row">
        {payload.member.deceasedAt && <Badge tone="warning">Deceased</Badge>}
        {open[0] && (
          <Badge tone={open[0].severity}>
            {open.length} open{criticalCount > 0 && `, ${criticalCount} critical`}
          </Badge>
        )}
        {(payload.stale || explainAging(payload, payload, clock)) && (
          <Badge tone="warning">{isExpired(payload, clock) ? "Expired" : "Stale"}</Badge>
        )}
        {!payload.stale && payload.cannotAssess.length > 0 && (
          <Badge tone="warning">Not fully assessed</Badge>
        )}
      </span>
    </>
  );
}

export function VisitList(props: {
  visits: ListedVisit[];
  selected?: ListedVisit;
  ownEntries: OutboxEntry[];
  clock: ClockReading;
  onSelect(visit: ListedVisit): void;
}) {
  const days = props.visits.map(formatDay);
  return (
    <>
      {props.visits.map((visit, index) => (
        <Fragment key={visit.key}>
          {days[index] !== days[index - 1] && <h4>{days[index]}</h4>}
          <button
            type="button"
            class="visit"
            aria-current={visit === props.selected}
            onClick={() => props.onSelect(visit)}
          >
            <VisitSummary visit={visit} ownEntries={props.ownEntries} clock={props.clock} />
          </button>
        </Fragment>
      ))}
    </>
  );
}
