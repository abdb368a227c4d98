import { ApiError } from "../shared/http";
import { replaceTabletToken } from "../shared/signInLinks";
import { type Credentials, fetchStorageKey } from "./protocol";
import { type ActiveSession, closeSession, listOwnEntries, openSession } from "./state";
import { runExclusively, updateSession, updateState } from "./storage";

/** Saves `credentials` only once the cluster has accepted them. */
export function signIn(credentials: Credentials): Promise<void> {
  return runExclusively(async () => {
    const refusal = new ApiError(
      401,
      { detail: `This is not a valid token of device ${credentials.deviceId}.` },
      0,
    );
    if (!credentials.deviceId || !/^[!-~]+$/.test(credentials.token)) {
      throw refusal;
    }
    const key = await fetchStorageKey(credentials).catch((failure) => {
      const code = failure instanceof ApiError && failure.problem.code;
      throw code === "unauthenticated" || code === "forbidden" ? refusal : failure;
    });
    await updateState((state) => openSession(state, credentials, key));
    await replaceTabletToken(credentials.token);
  });
}

/** Refuses while the session has unsent decisions, which would wait for the next sign-in. */
export async function signOut(session: ActiveSession): Promise<void> {
  const { deviceId } = session;
  await runExclusively(() =>
    updateSession(session, (state) => {
      if (listOwnEntries(state).some((entry) => entry.deviceId === deviceId && !entry.result)) {
        throw new Error("This tablet has unsent decisions. Sync it first.");
      }
      closeSession(state, { status: "signedOut", deviceId });
    }),
  );
  await replaceTabletToken();
}
