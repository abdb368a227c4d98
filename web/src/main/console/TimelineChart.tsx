import { formatFactName, formatFactValue, formatTime } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import type { MemberFact } from "./tables";

const WIDTH = 640;
const HEIGHT = 230;
const PLOT = { left: 175, right: WIDTH - 45, top: 30, bottom: HEIGHT - 50 };
const MAX_POINT_COUNT = 2000;
const MARKER_SPACING = 18;
const MAX_ROW_LABEL_COUNT = 6;
const TICK_FRACTIONS = [0, 1 / 3, 2 / 3, 1];
const MIN_SPAN_MS = 3 * 86_400_000;

interface Props {
  /** Every revision, newest arrival first. */
  history: MemberFact[];
  isEffective(fact: Schemas["Fact"]): boolean;
  asOf: string;
}

interface Marker {
  x: number;
  y: number;
  facts: MemberFact[];
}

/** Joins the points of one row that would overlap, such as the results of one draw. */
function groupPoints(points: Marker[]): Marker[] {
  const markers: Marker[] = [];
  for (const point of points.toSorted((a, b) => a.y - b.y || a.x - b.x)) {
    const last = markers.at(-1);
    if (last?.y === point.y && point.x - last.x < MARKER_SPACING) {
      last.facts.push(...point.facts);
    } else {
      markers.push(point);
    }
  }
  return markers;
}

/**
 * Plots valid time against system time. The system axis is ordinal, because arrivals come in
 * bursts that a linear axis would draw on top of each other.
 */
export function TimelineChart({ history, isEffective, asOf }: Props) {
  const dated = history.flatMap((fact) =>
    fact.validFrom ? [{ fact, validMs: Date.parse(fact.validFrom) }] : [],
  );
  const points = dated.slice(0, MAX_POINT_COUNT);
  if (points.length === 0) {
    return null;
  }
  const arrivals = [...new Set(points.map(({ fact }) => fact.joinedAt))];
  const validTimes = points.map((point) => point.validMs);
  const endMs = Math.max(Date.parse(asOf), ...validTimes);
  const spanMs = Math.max(MIN_SPAN_MS, endMs - Math.min(...validTimes));
  const computeX = (timeMs: number) =>
    PLOT.right - ((PLOT.right - PLOT.left) * (endMs - timeMs)) / spanMs;
  const computeY = (systemTime: string) =>
    PLOT.top + ((PLOT.bottom - PLOT.top) * (arrivals.indexOf(systemTime) + 0.5)) / arrivals.length;
  const labelStep = Math.ceil(arrivals.length / MAX_ROW_LABEL_COUNT);
  const markers = groupPoints(
    points.map(({ fact, validMs }) => ({
      x: computeX(validMs),
      y: computeY(fact.joinedAt),
      facts: [fact],
    })),
  );

  return (
    <figure>
      <svg class="timeline" viewBox={`0 0 ${WIDTH} ${HEIGHT}`} role="img">
        <title>Facts by valid time and system time. The table below lists them.</title>
        <text class="axis" x={0} y={14}>
          System time: when it joined this member ↑
        </text>
        <text class="axis" x={WIDTH} y={HEIGHT - 6} text-anchor="end">
          Valid time: when it was true →
        </text>
        {arrivals
          .filter((_, index) => index % labelStep === 0)
          .map((systemTime) => (
            <g key={systemTime} transform={`translate(0 ${computeY(systemTime)})`}>
              <text y={4}>{formatTime(systemTime)}</text>
              <line x1={PLOT.left - 10} x2={PLOT.right + 10} />
            </g>
          ))}
        {TICK_FRACTIONS.map((fraction) => endMs - spanMs * fraction).map((timeMs) => (
          <g key={timeMs} transform={`translate(${computeX(timeMs)} 0)`}>
            <line y1={PLOT.top} y2={PLOT.bottom + 4} />
            <text y={PLOT.bottom + 20} text-anchor="middle">
              {new Date(timeMs).toLocaleDateString(undefined, { dateStyle: "medium" })}
            </text>
          </g>
        ))}
        {markers.map(({ x, y, facts }) => (
          <g
            key={`${x} ${y}`}
            class={facts.some(isEffective) ? "marker effective" : "marker"}
            transform={`translate(${x} ${y})`}
          >
            <title>
              {facts
                .map(
                  (fact) => `${formatFactName(fact)} ${formatFactValue(fact)} (${fact.sourceId})`,
                )
                .join("\n")}
            </title>
            <circle r={facts.length > 1 ? MARKER_SPACING / 2 : 5} />
            {facts.length > 1 && (
              <text y={3.5} text-anchor="middle">
                {facts.length}
              </text>
            )}
          </g>
        ))}
      </svg>
      <figcaption class="muted">
        ● Effective ○ Superseded or not valid then. A number counts facts that lie close together.
        One row per arrival
        {dated.length > points.length && `; the latest ${MAX_POINT_COUNT} facts are drawn`}.
      </figcaption>
    </figure>
  );
}
