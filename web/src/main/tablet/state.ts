// The app's state machine. Only an active session has packages, notices and a storage key, so no
// other state has patient data to show.
//
//   any state --openSession--> active --closeSession--> signedOut | revoked
//   any state --the browser deletes the database--> storageLost
import type { Schemas } from "../shared/schemas";
import type { BundleEntry, BundleHeader } from "./bundles";
import type { ClockReference } from "./clock";
import { listPending, type Outbox, type OutboxEntry, sealEntry, unsealEntry } from "./outbox";
import type { Credentials } from "./protocol";
import { type Sealed, sealValue, unsealValue } from "./sealing";

const VAULT_PURPOSE = "vault";

/** A package in signed form, which is verified again whenever it is loaded for display. */
export interface StoredPackage {
  memberId: string;
  packageId: string;
  memberName: string;
  signed: BundleEntry | Schemas["SignedPackage"];
}

export interface Download {
  packages: StoredPackage[];
  bundleHeader?: BundleHeader;
  keys: Schemas["Key"][];
  keysFetchedAtMs: number;
  clock: ClockReference;
  /** Present if the download left out the visits from this time on. */
  visitsOmittedFrom?: string;
}

export type StoredNotice = Schemas["Notice"] & { isRead?: boolean };

/** An unconfirmed decision. It is kept outside its form, which a sync may replace or remove. */
export interface Draft {
  memberId: string;
  packageId: string;
  memberName: string;
  recommendationId: string;
  /** The version that the clinician has read, and its summary. */
  version: number;
  summary: string;
  kind: Schemas["ActionKind"];
  overrideReason?: string;
  note?: string;
  deferDays: string;
}

/** What belongs to one clinician, apart from their entries in the outboxes. */
export interface ClinicianData {
  /** Recalls that the clinician has not yet confirmed reading. */
  recalls: { packageId: string; memberName: string }[];
  notices: StoredNotice[];
  noticesAfter?: string;
  /** Read notices of which the cluster has not been told. */
  unsentReads: Schemas["NoticeKey"][];
  drafts: Draft[];
  /** The screen that was last opened, and on which local day. Without a member, it is the history. */
  selection?: { day: string; memberId?: string; visitId?: string };
}

export interface ActiveSession extends Credentials {
  status: "active";
  clinicianId: string;
  /** A session that an earlier release opened gets it at its next sync. */
  storageKey?: string;
  worksOffline: boolean;
  download?: Download;
  data: ClinicianData;
}

export type InactiveSession = { deviceId?: string } & (
  | { status: "signedOut" }
  | {
      status: "revoked";
      wasReassigned: boolean;
      /** A reassigned device's earlier token, until it has uploaded the unsent actions. */
      uploadToken?: string;
    }
  | { status: "storageLost"; unsentCount: number }
);

export interface TabletState {
  session: ActiveSession | InactiveSession;
  /** One for each device id that has been used here, because each numbers its own actions. */
  outboxes: Outbox[];
  /** The data of the clinicians who are not signed in. It is plain only if there was no key. */
  vaults: Map<string, Sealed<ClinicianData> | ClinicianData>;
}

export type ActiveState = TabletState & { session: ActiveSession };

export function createState(session: InactiveSession): TabletState {
  return { session, outboxes: [], vaults: new Map() };
}

export function createClinicianData(): ClinicianData {
  return { recalls: [], notices: [], unsentReads: [], drafts: [] };
}

export function isActive(state: TabletState): state is ActiveState {
  return state.session.status === "active";
}

export function getOutbox({ outboxes }: TabletState, deviceId: string): Outbox {
  const outbox = outboxes.find((candidate) => candidate.deviceId === deviceId);
  if (!outbox) {
    throw new Error(`This tablet is no longer signed in as ${deviceId}`);
  }
  return outbox;
}

export function countUnsent({ outboxes }: TabletState): number {
  return outboxes.flatMap(listPending).length;
}

/** Returns the active clinician's decisions, which are the only ones that a screen may show. */
export function listOwnEntries({ outboxes, session }: ActiveState): OutboxEntry[] {
  return outboxes.flatMap(({ entries }) =>
    entries.filter(({ clinicianId }) => clinicianId === session.clinicianId),
  );
}

/** Deletes the packages, the token and the key, and seals everything else of the clinician. */
export function closeSession(state: TabletState, next: InactiveSession): void {
  if (isActive(state)) {
    const { clinicianId, storageKey, data } = state.session;
    for (const entry of listOwnEntries(state)) {
      sealEntry(entry, storageKey);
    }
    // The cursor is valid only on its device id, under which the cluster indexes further pages.
    const retained = { ...data, selection: undefined, noticesAfter: undefined };
    state.vaults.set(
      clinicianId,
      storageKey
        ? sealValue<ClinicianData>(retained, storageKey, VAULT_PURPOSE)
        : // The cluster repeats unread notices, but no recall.
          { ...createClinicianData(), recalls: data.recalls, unsentReads: data.unsentReads },
    );
  }
  state.session = next;
}

/** Activates `credentials`. A new token for the active clinician and device keeps the packages. */
export function openSession(
  state: TabletState,
  { deviceId, token }: Credentials,
  { clinicianId, storageKey, relayGrant }: Schemas["StorageKey"],
): void {
  const { session: previous } = state;
  // Release 0.1.0 did not store the clinician, but a token has only one.
  if (
    previous.status === "active" &&
    previous.deviceId === deviceId &&
    (previous.clinicianId === clinicianId || (previous.token === token && !previous.clinicianId))
  ) {
    for (const entry of listOwnEntries({ ...state, session: previous })) {
      entry.clinicianId = clinicianId;
    }
    state.session = { ...previous, token, clinicianId, storageKey, worksOffline: false };
  } else {
    closeSession(state, { status: "signedOut" });
    const vault = state.vaults.get(clinicianId);
    state.vaults.delete(clinicianId);
    const data =
      (typeof vault === "string" ? unsealValue(vault, storageKey, VAULT_PURPOSE) : vault) ??
      createClinicianData();
    const session = {
      status: "active" as const,
      deviceId,
      token,
      clinicianId,
      storageKey,
      worksOffline: false,
      data,
    };
    for (const entry of listOwnEntries({ ...state, session })) {
      unsealEntry(entry, storageKey);
    }
    state.session = session;
  }
  if (!state.outboxes.some((outbox) => outbox.deviceId === deviceId)) {
    state.outboxes.push({ deviceId, lastSequence: 0, entries: [] });
  }
  getOutbox(state, deviceId).relayGrant = relayGrant;
}
