Stands

# What a written byte costs under TLS

With TLS on every link and the AWS CLI's checksums, a gateway of b4d63ebe took 7.8 core-seconds for each GB that was written.
It now takes 6.5. The goal of 2.3 is missed.
