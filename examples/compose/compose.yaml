# One node in a container. docs/operating.md has the steps that make its folder.
services:
  node:
    image: treepollen:${VERSION:?set VERSION to that of the image which you loaded}
    pull_policy: never
    restart: unless-stopped
    read_only: true
    cap_drop: [ALL]
    stop_grace_period: 60s
    ulimits:
      nofile: 65536
    # Docker's own port forwarding can hide clients' addresses, and a relay would then never count a crowd.
    network_mode: host
    volumes:
      - node:/node

volumes:
  node:
