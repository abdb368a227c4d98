import { Field, Form, type FormValues, Panel } from "../shared/components";
import { arePasskeysAvailable, type Passkey } from "./passkey";

const MIN_PASSPHRASE_LENGTH = 12;

interface Props {
  clinicianId: string;
  onSubmit(passphrase: string): Promise<void>;
  onCancel?(): void;
}

export function NewPassphraseForm({ clinicianId, onSubmit, onCancel }: Props) {
  function submitPassphrase({ getText }: FormValues): Promise<void> {
    const passphrase = getText("passphrase");
    if ([...passphrase].length < MIN_PASSPHRASE_LENGTH) {
      throw new Error(`The passphrase needs at least ${MIN_PASSPHRASE_LENGTH} characters.`);
    }
    if (passphrase !== getText("repeatedPassphrase")) {
      throw new Error("The two passphrases differ.");
    }
    return onSubmit(passphrase);
  }

  return (
    <Panel title="Choose a passphrase">
      <Form layout="stack" onSubmit={submitPassphrase}>
        <p>
          It encrypts the patients of {clinicianId || "this device"} on this tablet, and unlocks
          them offline. Use four or more unrelated words. If you had a passphrase here, enter it
          again.
        </p>
        <Field label="New passphrase" name="passphrase" type="password" required />
        <Field label="Repeat it" name="repeatedPassphrase" type="password" required />
        <button type="submit" class="primary">
          Continue
        </button>
        {onCancel && (
          <button type="button" onClick={onCancel}>
            Cancel
          </button>
        )}
      </Form>
    </Panel>
  );
}

export interface UnlockProps {
  passkey?: Passkey;
  onUnlock(passphrase: string, addsPasskey: boolean): Promise<void>;
  onPasskey(passkey: Passkey): Promise<void>;
}

export function UnlockForm({
  clinicianId,
  passkey,
  onUnlock,
  onPasskey,
}: UnlockProps & { clinicianId: string }) {
  return (
    <Panel title="This tablet is locked">
      {passkey && (
        <Form layout="stack" onSubmit={() => onPasskey(passkey)}>
          <button type="submit" class="primary">
            Use your passkey
          </button>
          <p class="muted">Or enter the passphrase:</p>
        </Form>
      )}
      <Form
        layout="stack"
        onSubmit={({ getText }) => onUnlock(getText("passphrase"), !!getText("addsPasskey"))}
      >
        <Field label={`Passphrase of ${clinicianId}`} name="passphrase" type="password" required />
        {arePasskeysAvailable() && (
          <label class="choice">
            <input type="checkbox" name="addsPasskey" value="yes" />
            {passkey ? "Replace the passkey" : "Add a passkey for next time"}
          </label>
        )}
        <button type="submit" class="primary">
          Unlock
        </button>
        <small>Forgot it? Sign in again and choose a new one. Your decisions are kept.</small>
        <small>A locked tablet gives no sign of new alerts.</small>
      </Form>
    </Panel>
  );
}
