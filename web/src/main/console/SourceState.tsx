import { Badge, Time } from "../shared/components";
import type { Schemas } from "../shared/schemas";
import { formatRoute } from "./routes";

/** A healthy listener confirms each watermark well within this time. */
const ROUTINE_CONFIRMATION_MS = 5000;

/** Tells a source whose watermark the ledger holds back from one that has stopped reporting. */
export function SourceState({ source, asOf }: { source: Schemas["Source"]; asOf: string }) {
  const { sourceId, stale, statedWatermark, listenerSessions = [] } = source;
  const behindSince = listenerSessions.flatMap((session) => session.behindSince ?? []).sort()[0];
  const isRoutine =
    behindSince && Date.parse(asOf) - Date.parse(behindSince) < ROUTINE_CONFIRMATION_MS;
  return (
    <div>
      <Badge tone={stale ? "warning" : "success"}>{stale ? "Behind" : "Fresh"}</Badge>{" "}
      {statedWatermark && (stale || !isRoutine) ? (
        <>
          <Badge tone={stale ? "critical" : "warning"}>Held</Badge>
          <small>
            It has reported through <Time value={statedWatermark} />, but{" "}
            {behindSince ? (
              <>
                since <Time value={behindSince} /> an MLLP listener has not confirmed that it saved
                what it received.
              </>
            ) : (
              <>
                <a href={formatRoute("quarantine", sourceId)}>a quarantine item</a> holds its
                watermark.
              </>
            )}
          </small>
        </>
      ) : (
        stale && <small>It has reported no recent watermark.</small>
      )}
    </div>
  );
}
