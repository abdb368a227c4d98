import { formatFactName, formatFactValue, formatTime } from "../shared/format";
import type { Schemas } from "../shared/schemas";

const WIDTH = 640;
const HEIGHT = 230;
const PLOT = { left: 175, right: WIDTH - 45, top: 30, bottom: HEIGHT - 50 };
const MAX_POINT_COUNT = 2000;
const MAX_ROW_LABEL_COUNT = 6;
const TICK_FRACTIONS = [0, 1 / 3, 2 / 3, 1];
const MIN_SPAN_MS = 3 * 86_400_000;

interface Props {
  /** Every revision, newest arrival first. */
  history: Schemas["Fact"][];
  isEffective(fact: Schemas["Fact"]): boolean;
  asOf: string;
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
  const arrivals = [...new Set(points.map(({ fact }) => fact.systemTime))];
  const validTimes = points.map((point) => point.validMs);
  const endMs = Math.max(Date.parse(asOf), ...validTimes);
  const spanMs = Math.max(MIN_SPAN_MS, endMs - Math.min(...validTimes));
  const computeX = (timeMs: number) =>
    PLOT.right - ((PLOT.right - PLOT.left) * (endMs - timeMs)) / spanMs;
  const computeY = (systemTime: string) =>
    PLOT.top + ((PLOT.bottom - PLOT.top) * (arrivals.indexOf(systemTime) + 0.5)) / arrivals.length;
  const labelStep = Math.ceil(arrivals.length / MAX_ROW_LABEL_COUNT);

  return (
    <figure>
      <svg class="timeline" viewBox={`0 0 ${WIDTH} ${HEIGHT}`} role="img">
        <title>Facts by valid time and system time. The table below lists them.</title>
        <text class="axis" x={0} y={14}>
          System time: when it was learned ↑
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
        {points.map(({ fact, validMs }) => (
          <circle
            key={fact}
            class={isEffective(fact) ? "effective" : undefined}
            cx={computeX(validMs)}
            cy={computeY(fact.systemTime)}
            r={5}
          >
            <title>{`${formatFactName(fact)} ${formatFactValue(fact)} (${fact.sourceId})`}</title>
          </circle>
        ))}
      </svg>
      <figcaption class="muted">
        ● Effective ○ Superseded or not valid then. One row per arrival
        {dated.length > points.length && `; the latest ${MAX_POINT_COUNT} facts are drawn`}.
      </figcaption>
    </figure>
  );
}
