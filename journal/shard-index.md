# Listing shards and putting small ones

**Problem.** Names are stored under their hash, so listing one shard among 4,000 took 4,003 S3 requests. A 2 KB put took 15, and more with the
collector's write guard: two multipart uploads with their staging records, a location and a name.

The options were compared by analysis; only the chosen ones were built.

| Listing | Result |
|---|---|
| Move the names to ordered keys | A gateway on 23e9e9e finds no new shard. |
| Cache the names in each gateway | It must still list all of them to notice another gateway's put. |
| An empty key for each put, under the name in hexadecimal (chosen) | One more write. Hexadecimal keeps `a` beside `a/b`, and users' text out of paths and XML. |

A gateway on 23e9e9e writes no index. So each gateway indexes what is missing when it starts, and then leaves a marker. The index is used only
while every gateway has one. A key for each name would have been simpler, but a deletion could remove it under a concurrent put.

| Small put | Requests | Result |
|---|---|---|
| Payload, location and name as plain records | 4 with the index, and 3 for the write guard, before identity checks | Locations are shared, so the guard cannot go. |
| Skip the guard if the put was fast | | A clock would decide. |
| The payload inside a new name record (chosen) | Index, name and one identity check | The collector has nothing to delete. |

Whoever replaces or deletes such a name first copies its payload to a location, so pending pulls keep their content. Replacing a name takes the ordinary path.

**Measured** on MinIO: 4,000 puts of 2 KB take 8,000 PUT and 4,200 GET requests, background reads included. Listing one shard beside them takes 3 requests.
