//! The system calls for network namespaces and TUN devices, which only Linux has.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Keeps a network namespace alive.
pub(super) struct Namespace(File);

impl Namespace {
    /// Moves the calling thread into a new namespace, which has only a loopback.
    pub(super) fn enter_new() -> io::Result<Self> {
        leave_namespace()?;
        File::open("/proc/thread-self/ns/net").map(Self)
    }

    /// Moves the calling thread into this namespace.
    pub(super) fn enter(&self) -> io::Result<()> {
        join_namespace(&self.0)
    }

    /// The name by which another process finds it.
    pub(super) fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }
}

cfg_select! {
    target_os = "linux" => {
        #[allow(unsafe_code, reason = "the library has no safe form of this call")]
        fn leave_namespace() -> io::Result<()> {
            // SAFETY: the danger is in unsharing file descriptors, which this flag does not do.
            Ok(unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }?)
        }

        fn join_namespace(namespace: &impl std::os::fd::AsFd) -> io::Result<()> {
            Ok(rustix::thread::move_into_link_name_space(namespace.as_fd(), None)?)
        }

        /// Adds a TUN device to the calling thread's namespace. Each read or write of the file is
        /// one IP packet, and never blocks.
        #[allow(unsafe_code, reason = "a TUN device is made by an ioctl")]
        pub(super) fn open_tun(name: &str) -> io::Result<File> {
            use rustix::fs::{Mode, OFlags, open};
            use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

            const TUNSETIFF: Opcode = opcode::write::<i32>(b'T', 202);
            const IFF_TUN: u16 = 0x0001;
            const IFF_NO_PI: u16 = 0x1000;

            let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let device = open("/dev/net/tun", flags, Mode::empty())?;
            // A `struct ifreq` has 16 bytes of name, and then a union that begins with the flags.
            let mut request = [0_u8; 40];
            request[..name.len()].copy_from_slice(name.as_bytes());
            request[16..18].copy_from_slice(&(IFF_TUN | IFF_NO_PI).to_ne_bytes());
            // SAFETY: TUNSETIFF reads and writes one `struct ifreq`, which has at most 40 bytes.
            unsafe { ioctl(&device, Updater::<TUNSETIFF, _>::new(&mut request)) }?;
            Ok(device.into())
        }
    }
    _ => {
        fn leave_namespace() -> io::Result<()> {
            Err(io::ErrorKind::Unsupported.into())
        }

        fn join_namespace(_: &File) -> io::Result<()> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub(super) fn open_tun(_: &str) -> io::Result<File> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }
}
