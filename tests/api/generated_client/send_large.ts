// A bank's program on the generated client: it sends one large batch, reads its end at the other bank, and collects it.
import { createHash } from 'node:crypto';

import { createClient } from './generated/client';
import { getBatch, listBatches, markCollected, putBatch } from './generated/sdk.gen';

const BLOCK_BYTES = 1_000_000;
const [bytes, senderUrl, senderToken, receiverUrl, receiverToken] = process.argv.slice(2);

/** Numbered blocks, made as they are read, as a file's would be. */
class LargeFile extends Blob {
  readonly hash = createHash('sha256');

  constructor() {
    super([]);
    Object.defineProperty(this, 'size', { value: Number(bytes) });
  }

  override stream(): ReturnType<Blob['stream']> {
    let offset = 0;
    return new ReadableStream({
      pull: (reader) => {
        if (offset >= this.size) return reader.close();
        const block = Buffer.alloc(BLOCK_BYTES);
        block.write(`block at ${offset}`);
        offset += BLOCK_BYTES;
        this.hash.update(block);
        reader.enqueue(block);
      },
    });
  }
}

// To be able to follow a redirect, fetch would keep the whole body in memory.
const connect = (baseUrl: string, auth: string) =>
  createClient({ baseUrl, auth, throwOnError: true, redirect: 'error', window: null });

async function main() {
  const file = new LargeFile();
  const sent = await putBatch({
    client: connect(senderUrl, senderToken),
    path: { peer: 'bank-b', id: 'close of 5 January' },
    query: { wait: 280 },
    body: file,
  });
  const client = connect(receiverUrl, receiverToken);
  const path = { peer: 'bank-a' };
  const listed = await listBatches({ client, path });
  const end = await getBatch({
    client,
    path: { ...path, seq: 1 },
    headers: { Range: `bytes=${file.size - BLOCK_BYTES}-` },
    parseAs: 'text',
  });
  await markCollected({ client, path, body: { through: 1, chain: end.response.headers.get('Chain')! } });
  console.log(JSON.stringify({ sha256: file.hash.digest('hex'), receipt: sent.data, listed: listed.data, end: end.data }));
}

main();
