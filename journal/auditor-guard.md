# One bound for an auditor's public port

**Problem.** 1,500 unfinished `POST /v1/directory` took an auditor past 1 GiB. Unread answers and idle connections are the same attack, and
each new route would have needed its own defence.

| Option | Why not |
|---|---|
| A limit of connections for each address | Enough addresses pass any limit, and a proxy is one address. |
| Refuse when a shared bound is full | Whoever fills it first keeps everyone out until a timeout. |
| The relay's server | It runs one request at a time, and `/v1/heads` waits for other auditors. |
| **Charge everything, and close a connection of the address that holds most** | Chosen: a newcomer always gets in. |

Bodies are read, and answers written, outside the handlers. So a slow client holds only charged bytes, never a turn.

With 512 MiB of address space for data, 1,500 bodies of 1.5 MB each ended the released auditor. This one peaked at 191 MiB with one
address and 177 MiB with 200, and answered. That is three times the bound of 64 MiB, since closed connections leave garbage; a
bound of 96 MiB peaked at 341.

**Limit.** A flood from over a thousand addresses closes honest connections that are slow, or that wait for a large answer.
