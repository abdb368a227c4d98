// Converts what releases 0.1.0 to 0.3.0 stored.
import type { Schemas } from "../shared/schemas";
import type { ClockReference } from "./clock";
import { getVerdictKey } from "./notices";
import type { Outbox, OutboxEntry } from "./outbox";
import { sealEntry } from "./sealedEntries";
import {
  type ClinicianData,
  createClinicianData,
  createState,
  type Download,
  type StoredNotice,
  type TabletState,
} from "./state";
import { closeSession } from "./transitions";

interface LegacyEntry
  extends Pick<OutboxEntry, "action" | "memberName" | "summary" | "result" | "isRead"> {
  isHidden?: boolean;
  unreadBy?: string;
  decidedBy?: string;
}

export interface LegacyState extends Partial<Omit<Download, "clock">> {
  deviceId: string;
  /** Empty after a sign-out. */
  token: string;
  clinicianId?: string;
  worksOffline?: boolean;
  outbox: { lastSequence: number; entries: LegacyEntry[] };
  recalls?: ClinicianData["recalls"];
  notices?: Omit<StoredNotice, "deviceId" | "packageId">[];
  lastDownload?: ClockReference | null;
  earlierDevices?: LegacyState[];
}

function convertOutbox({ deviceId, clinicianId, outbox }: LegacyState): Outbox {
  const entries = outbox.entries.map(({ isHidden, unreadBy, decidedBy, ...fields }) => {
    const entry = {
      ...fields,
      deviceId,
      clinicianId: (isHidden ? (decidedBy ?? unreadBy) : clinicianId) ?? "",
    };
    return isHidden ? sealEntry({ ...entry, isRead: !!entry.result && !unreadBy }) : entry;
  });
  return { deviceId, lastSequence: outbox.lastSequence, entries };
}

/** Leaves out the notice cursor, because the cluster now filters by what was read. */
function convertClinicianData(legacy: LegacyState, { deviceId, entries }: Outbox): ClinicianData {
  const notices = (legacy.notices ?? []).map((notice) => ({
    ...notice,
    deviceId,
    packageId:
      entries.find(({ action }) => action.sequence === notice.sequence)?.action.packageId ?? "",
  }));
  const unsentReads: Schemas["NoticeKey"][] = [
    ...notices
      .filter(({ isRead }) => isRead)
      .map(({ sequence, systemTime }) => ({ deviceId, sequence, systemTime })),
    ...entries.flatMap(
      (entry) => (entry.isRead && entry.result?.reason && getVerdictKey(entry)) || [],
    ),
  ];
  return { ...createClinicianData(), recalls: legacy.recalls ?? [], notices, unsentReads };
}

export function convertLegacyState(current: LegacyState): TabletState {
  const state = createState({ status: "signedOut" });
  for (const legacy of [...(current.earlierDevices ?? []), current]) {
    const { deviceId, token, clinicianId = "", worksOffline = false, lastDownload: clock } = legacy;
    const {
      packages = [],
      keys = [],

      bundleHeader,
      visitsOmittedFrom,
    } = legacy;
    const outbox = convertOutbox(legacy);
    const data = convertClinicianData(legacy, outbox);
    data.recalls.push(...(state.plainData.get(clinicianId)?.recalls ?? []));
    state.plainData.delete(clinicianId);
    const download = clock ? { packages, keys, bundleHeader, visitsOmittedFrom, clock } : undefined;
    state.outboxes.push(outbox);
    state.session = {
      status: "active",
      deviceId,
      token,
      clinicianId,
      worksOffline,
      download,
      data,
    };
    if (!token) {
      closeSession(state, { status: "signedOut", deviceId });
    }
  }
  return state;
}
