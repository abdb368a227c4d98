import { fromBinary } from "@bufbuild/protobuf";
import { Wire } from "./wire";

/** Returns the length of the length-delimited field that `bytes` begins with, or Infinity. */
function measureField(bytes: Uint8Array): number {
  let length = 0;
  for (const [index, byte] of bytes.subarray(1, 6).entries()) {
    length += (byte & 127) * 128 ** index;
    if (byte < 128) {
      return index + 2 + length;
    }
  }
  return Number.POSITIVE_INFINITY;
}

/** Reads an IncrementalReply as it arrives. A failure follows the fields before it. It verifies nothing. */
export class ReplyReader {
  #unread: Uint8Array = new Uint8Array();
  #failure: unknown;
  #notifyReader = () => {};

  /** `receive` passes each chunk of the body to its argument, and settles at the body's end. */
  constructor(receive: (onChunk: (chunk: Uint8Array) => void) => Promise<unknown>) {
    void receive((chunk) => this.#addChunk(chunk))
      .then(
        () => new Error("The reply is incomplete"),
        (failure) => failure,
      )
      .then((failure) => {
        this.#failure = failure;
        this.#notifyReader();
      });
  }

  async readHead(): Promise<Wire.IncrementalReply_Head> {
    const { head } = await this.#readField();
    if (!head) {
      throw new Error("The reply does not begin with its verdicts and recalls");
    }
    return head;
  }

  /** Returns the packages that have arrived, after waiting for the first. */
  async readPackages(): Promise<Wire.PackageBundle[]> {
    const packages: Wire.PackageBundle[] = [];
    do {
      packages.push(...(await this.#readField()).packages);
    } while (this.hasField());
    return packages;
  }

  /** Whether the next read need not wait. */
  hasField(): boolean {
    return measureField(this.#unread) <= this.#unread.length;
  }

  #addChunk(chunk: Uint8Array): void {
    const joined = new Uint8Array(this.#unread.length + chunk.length);
    joined.set(this.#unread);
    joined.set(chunk, this.#unread.length);
    this.#unread = joined;
    this.#notifyReader();
  }

  async #readField(): Promise<Wire.IncrementalReply> {
    while (!this.hasField()) {
      if (this.#failure) {
        throw this.#failure;
      }
      await new Promise<void>((resolve) => {
        this.#notifyReader = resolve;
      });
    }
    const field = this.#unread.subarray(0, measureField(this.#unread));
    this.#unread = this.#unread.subarray(field.length);
    return fromBinary(Wire.IncrementalReplySchema, field);
  }
}
