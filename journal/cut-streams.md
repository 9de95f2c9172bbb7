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
| **Refuse the stream's own opening, and look at what has come after the batch** | Chosen |

A source that starts again writes the same opening, so one `memmem` over each buffer finds it. If the batch lacked fewer bytes than the
opening has, the rest of the opening lies where the next message's marker should. That also catches a source whose columns have changed,
and one that prints a traceback. Only a batch that ends as an opening starts, such as in a small negative integer, waits for more, for 50 ms.

## What is left

A batch is still taken if a source with other columns fills it up and one of its messages ends exactly there, or if a source stalls inside its
opening at exactly the batch's end. A whole batch with junk straight after it is left out, though it is good. The channel's offset says
where to go on.

No reader can close this gap. A batch that lacks its last 16 bytes, followed by `recorder failed` and a line break, is byte for byte a valid
stream whose last two integers have those values, and Arrow lets a stream end without its mark. A rule that refuses the one refuses the other.
Waiting for the next message would only move the gap, and would hold back every quiet feed's last rows. A source that needs more uses
`--calls`, where its death ends the feed. `test_text_that_fills_up_a_cut_batch_is_not_committed` is expected to fail.
