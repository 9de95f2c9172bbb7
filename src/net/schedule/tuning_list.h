// The numbers that steer a download, for tuning.h to expand. `herd_sim --NAME VALUE` varies
// any of them. journal/herd-tuning.md, sites.md and one-scheduler.md have what was measured.

// ---- Meeting other hosts
// If a crowd's chunks come to less than this at each origin, a good origin has sent them before the
// hosts could have met. They try that first.
LACUNA_KNOB(uint64_t, small_crowd_bytes, uint64_t{320} << 20U)
// Meeting other hosts costs more than reading this much, in a crowd of any size. A host looks for
// them only once it has waited so long for it, not counting the time in which it was itself behind.
LACUNA_KNOB(uint64_t, tiny_bytes, uint64_t{64} << 10U)
LACUNA_KNOB(Duration, tiny_wait_max, milliseconds(250))
// An introduction and its handshakes are not waited for past this.
LACUNA_KNOB(Duration, meeting_max, milliseconds(500))
// Once the origins have failed, how long neighbours may deliver nothing.
LACUNA_KNOB(Duration, last_resort_wait, seconds(1))
// Each further link adds offers and lost packets. So the neighbours that a host brings from its
// last step count towards these. For chunks, only those count that want the very same ones.
LACUNA_KNOB(size_t, contacts, 8)
LACUNA_KNOB(size_t, chunk_contacts_min, 2)
// A host that falls behind asks for a few more contacts, ever more seldom.
LACUNA_KNOB(double, lag_for_more_contacts, 1.0 / 6)
LACUNA_KNOB(Duration, announce_again_after, milliseconds(250))
LACUNA_KNOB(size_t, further_contacts, 4)
LACUNA_KNOB(size_t, neighbours_enough, 24)

// ---- From one step of a query to the next
LACUNA_KNOB(Duration, trail_life, seconds(1))

// ---- Choosing an origin
// Below this many bytes, a further origin saves less time than its request costs the tier. One can
// fill a host's link, a few hide each other's disk waits, and more add only requests.
LACUNA_KNOB(uint64_t, bytes_per_origin, uint64_t{2} << 20U)
LACUNA_KNOB(size_t, origins_for_speed_max, 8)
LACUNA_KNOB(size_t, origin_lanes_max, 4)
// One more chance covers a restart, a reset, or a connection that was cut off.
LACUNA_KNOB(int, failures_max, 2)
LACUNA_KNOB(Duration, rest_after_failure, milliseconds(100))
// As in TierOptions, which sets it.
LACUNA_KNOB(Duration, overload_patience, seconds(60))
// How often it looks again for an origin that is free.
LACUNA_KNOB(Duration, dispatch_period, milliseconds(50))
// Replies are left unread while this much waits for the disk.
LACUNA_KNOB(uint64_t, checking_bytes_max, uint64_t{48} << 20U)

// ---- Leaving an origin
// A *patience* is the longer of these two. A new connection answers after three round trips.
// TierOptions sets the first, and Origins stretches it while all are slow to answer.
LACUNA_KNOB(Duration, hedge_delay, milliseconds(200))
LACUNA_KNOB(int, silence_round_trips, 5)
LACUNA_KNOB(int, crowded_patiences, 6)
LACUNA_KNOB(int, spare_redial_patiences, 8)
LACUNA_KNOB(int, doublings_max, 6)
// A longer gap between ticks is a stall of this node.
LACUNA_KNOB(Duration, tick_max, milliseconds(50))
// Another origin is tried if it is expected to be this many times faster than all that comes in
// now. It wins by the first margin, or with no trial, and so at another moment, by the second.
LACUNA_KNOB(double, slow_factor, 4)
LACUNA_KNOB(double, trial_margin, 3)
LACUNA_KNOB(double, untried_margin, 8)
LACUNA_KNOB(double, assumed_bytes_per_second, 4e6)
LACUNA_KNOB(Duration, rating_life, seconds(30))
LACUNA_KNOB(uint64_t, sample_bytes_min, uint64_t{64} << 10U)

// ---- Taking turns at the origins
// An origin has room for this many hosts that read without a rest.
LACUNA_KNOB(uint32_t, front_ranks, 4)
// A batch is sized to take this long. Two at a time keep the link busy between them.
LACUNA_KNOB(double, batch_seconds, 0.25)
LACUNA_KNOB(size_t, reads_max, 2)
// Until then, handshakes and slow starts hide how fast a read is.
LACUNA_KNOB(double, judged_after_seconds, 0.06)
LACUNA_KNOB(uint64_t, first_batch_bytes, uint64_t{256} << 10U)
LACUNA_KNOB(double, batch_growth_max, 8)
// Hosts near the origins don't know what the others are reading. So that few read the same, a batch
// is also at most the larger of these bytes and this part of the list, however fast the link is.
LACUNA_KNOB(uint64_t, near_batch_bytes, uint64_t{4} << 20U)
LACUNA_KNOB(uint64_t, near_batch_parts, 256)
// Of a list that is longer than the first, a host that is alone asks at first only for the second.
// Meanwhile it finds whether it has company, and how fast its link is.
LACUNA_KNOB(uint64_t, long_list_bytes, uint64_t{128} << 20U)
LACUNA_KNOB(uint64_t, long_list_head_bytes, uint64_t{8} << 20U)
// A connection is one core's work at each end, and a file takes one write at a time. So a host
// reads a batch from another place in the list for each so many bytes that origins bring it in a
// second.
LACUNA_KNOB(double, bytes_per_second_per_read, 200e6)
LACUNA_KNOB(size_t, fast_reads_max, 8)

// Before its first read, a host waits for a tenth of the time that a 10 Gbit/s origin would spend
// on the hosts ahead of it, and a little for each one's handshake.
LACUNA_KNOB(double, wait_seconds_per_byte, 0.1 * 8 / 10e9)
LACUNA_KNOB(double, wait_seconds_per_host, 0.001)
// While no neighbour has a piece to offer, the origins are slower than that, and one more reader
// would only put off the first copies.
LACUNA_KNOB(double, waits_for_first_offer, 32)
// A host that falls behind its neighbours makes up for it from the origins.
LACUNA_KNOB(double, lag_per_halving, 1.0 / 12)
// A host whose neighbours are worth less than this needs the origins as much as any other.
LACUNA_KNOB(double, spare_worth, 0.25)

// ---- Asking neighbours
// Enough requests keep both the host's link and its neighbours' busy. More only lengthen the queues
// in which messages wait.
LACUNA_KNOB(uint64_t, window_pieces, 40)
LACUNA_KNOB(uint64_t, window_bytes_min, uint64_t{512} << 10U)
LACUNA_KNOB(uint64_t, window_bytes_max, uint64_t{32} << 20U)
// TCP shares an uplink by connection, and not evenly. So a host widens its window by this part of
// the ground that it has lost, or narrows it if it has gained, and the herd ends together.
LACUNA_KNOB(double, window_per_lag, 0.5)
LACUNA_KNOB(double, window_scale_max, 2)
// One neighbour gets at most this part of the window, if there are that many.
LACUNA_KNOB(size_t, window_parts, 8)
// Small pieces are asked for this many bytes at a time, to share packets and wake-ups.
LACUNA_KNOB(uint64_t, request_bytes, uint64_t{28} << 10U)
// A neighbour at another site counts as having this many requests already.
LACUNA_KNOB(size_t, remote_load, 4)

// A request is late after this many times the usual wait. A second copy costs nothing while the
// window is idle, so then it comes sooner, as it does if the neighbour is silent. But metadata
// always leaves the window idle, on links that are full.
LACUNA_KNOB(double, late_factor, 8)
LACUNA_KNOB(double, late_factor_idle, 3)
LACUNA_KNOB(Duration, late_min, milliseconds(250))
LACUNA_KNOB(Duration, stall_min, milliseconds(100))
LACUNA_KNOB(Duration, first_offer_wait, milliseconds(30))
LACUNA_KNOB(Duration, silence_max, seconds(15))

LACUNA_KNOB(Duration, rate_period, milliseconds(100))

// ---- Hosts that are far from the origins

// A host is far if the round trip to the nearest origin is this long.
LACUNA_KNOB(Duration, far_min, milliseconds(5))
// Without labels, a neighbour is at the same site if it is this many times nearer than the origins.
LACUNA_KNOB(int, nearness, 3)
// As small_crowd_bytes: what a link brings in so many round trips, while hosts would be meeting.
LACUNA_KNOB(double, small_far_crowd_round_trips, 2)
// Linux's largest send buffer lets one connection bring this much in a round trip. So a host keeps
// enough lanes to fill its link, and more for the gaps between them and for their slow starts.
LACUNA_KNOB(double, connection_window_bytes, 2.2e6)
LACUNA_KNOB(double, link_bytes_per_second_min, 125e6)
LACUNA_KNOB(double, width_factor, 3)
LACUNA_KNOB(size_t, width_min, 3)
LACUNA_KNOB(size_t, width_max, 32)
// A slow start takes a round trip less for each doubling of the connections that share the bytes.
LACUNA_KNOB(uint64_t, far_bytes_per_origin, uint64_t{64} << 10U)
// Up to this much is in before a new connection would have been of use.
LACUNA_KNOB(uint64_t, far_whole_bytes_max, uint64_t{6} << 20U)
// A batch is as long as it can be while the site's batches still end together: this part of one
// lane's share of what nobody has claimed.
LACUNA_KNOB(double, share_of_open, 0.4)
LACUNA_KNOB(double, share_bytes_min, 4.4e6)
LACUNA_KNOB(double, share_bytes_max, 12e6)
// A host with a list of its own asks for it in one round, on this part of its lanes, if no batch is
// then longer than the second.
LACUNA_KNOB(double, lanes_filled, 0.8)
LACUNA_KNOB(double, own_share_bytes_max, 32e6)
LACUNA_KNOB(double, batch_round_trips, 12)
LACUNA_KNOB(int, meeting_round_trips, 4)

// ---- A site's index. journal/site-cache.md has what was measured.

// A host starts reading while its site has fewer batches than the first under way, and goes on up
// to the second. Fewer leave the uplink idle, and more only make each piece later.
LACUNA_KNOB(size_t, site_batches_to_join, 24)
LACUNA_KNOB(size_t, site_batches_max, 48)
// For this many round trips to the origins, the first host of a crowd can't tell that it is one.
LACUNA_KNOB(double, settling_round_trips, 0.25)
// If neighbours are too busy or slow to send what they offer for this long, the uplink is not the
// limit.
LACUNA_KNOB(int, refused_round_trips, 6)
LACUNA_KNOB(Duration, refused_min, milliseconds(500))
// How long a host of the site may be silent before a download goes on without it, and before it
// loses its seat. The first is as short as a busy machine's scheduler allows.
LACUNA_KNOB(Duration, site_patience, milliseconds(100))
LACUNA_KNOB(Duration, keeper_patience, milliseconds(400))
LACUNA_KNOB(Duration, silent_host_life, seconds(600))
LACUNA_KNOB(Duration, slow_host_life, seconds(30))
LACUNA_KNOB(size_t, leads_at_once, 16)
// Having waited this long for holders in vain, a download believes only in new ones.
LACUNA_KNOB(Duration, vain_leads_max, milliseconds(150))
// How often a host tells of new pieces and renews its claims, and how long a claim then lasts.
LACUNA_KNOB(Duration, tell_period, milliseconds(200))
LACUNA_KNOB(Duration, claim_life, milliseconds(800))
LACUNA_KNOB(Duration, retell_period, seconds(3600))
// A host that could claim nothing asks again after this, once more for each so many of the crowd.
LACUNA_KNOB(Duration, claim_period, milliseconds(50))
LACUNA_KNOB(double, hosts_per_claim_period, 16)
LACUNA_KNOB(Duration, claim_period_max, seconds(3))
// After the first of these without a piece, a host takes over old claims. After the second, it no
// longer heeds the index.
LACUNA_KNOB(Duration, claim_stall, seconds(4))
LACUNA_KNOB(Duration, site_stall, seconds(9))
// A fill takes its pieces over from one of this size, if that is so many times its own.
LACUNA_KNOB(uint64_t, large_fill_bytes, uint64_t{32} << 20U)
LACUNA_KNOB(uint64_t, overtaking_ratio, 16)
