# A source that dies inside a batch

## Problem

`while true; do recorder; done | lacuna feed` is a natural way to keep a feed up. If the recorder died inside a batch, the next one's
bytes filled that batch up, and its schema was committed as numbers. An Arrow stream has no checksum, any bytes are valid integers, and a
pipe does not say who wrote. Our first answer was a warning in the manual, which fixed nothing.

## Options

| Option | Result |
|---|---|
| Take only one stream | No help. The second one's start is inside the batch, where nothing looks at it. |
| Commit a batch only once the next message has begun | A feed's rows would wait for its next batch, and the day's last for ever |
| Let `feed` start the source itself | Exact, but the pipe would stay as wrong as it was |
| Refuse any schema message inside a batch | Also refuses a binary column that stores Arrow streams |
| Refuse the stream's own opening, and look at what has come after the batch | Release 0.5.0. It missed a source that starts again with other metadata, such as its process id. |
| **Refuse any opening that is not whole within one value, and look at what has come after the batch** | Chosen |

Each marker in a batch's bytes is a candidate. Its length and its flatbuffer's first word rule out nearly all numbers, and Arrow's own
verifier judges the rest. Values are searched only if an opening was found, and are compared by content, so compression does not matter. A
candidate that runs past the batch's end is completed from the pipe, for which the feed waits up to 50 ms. Whatever else comes straight
after a batch must start as a message does, which catches a source that prints a traceback.

The stream's own opening is refused even within a value. A source of long binary values that dies in one and starts again is far more
likely than a stream that stores streams of its own schema.

Our wrong guess was that a source which starts again writes the same bytes. With a process id in the schema's metadata, an opening that was
as long as the gap went in as prices.

## What is left

A batch is still taken if a source with another schema fills up one long binary value and one of its messages ends exactly at the batch's
end, or if a source stalls inside its opening at exactly that end. In both cases the bytes so far are those of a sound stream. A whole batch with junk straight after it is left out, though it is good. The channel's offset says
where to go on.

No reader can close this gap. A batch that lacks its last 16 bytes, followed by `recorder failed` and a line break, is byte for byte a valid
stream whose last two integers have those values, and Arrow lets a stream end without its mark. A rule that refuses the one refuses the other.
Waiting for the next message would only move the gap, and would hold back every quiet feed's last rows. A source that needs more uses
`--calls`, where its death ends the feed. `test_cut_streams.py` shows that the two inputs are equal.
