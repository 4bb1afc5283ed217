# A station without credit was called full

Found by simulator seeds: the most frequent failure of 67defd8a.

**How it showed.** A satellite gave `waiting_for_station_storage` for an empty station. The first history had an added station, which was a wrong lead: most have none.

**Cause.** The satellite took a credit of zero for a lack of storage. A station now also grants none until its custody scope has that satellite, which takes
a store request at the start of an unplanned contact. It always granted none while its disk lagged behind the link.

**Fix.** The reason also needs the station's status to report no free storage.

**Test.** The history `added_station_withholds_credit`.
